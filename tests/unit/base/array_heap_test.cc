#include "base/array_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/huge_pages.h"
#include "base/memory_account.h"

namespace shellcube {
namespace {

constexpr std::size_t kArrayBytes = 50'000;
constexpr std::size_t kArrays = 200;
constexpr std::size_t kAllBytes = kArrays * kArrayBytes;

struct Filled {
  Filled() = default;
  Filled(ArrayHeap& heap, std::size_t bytes, std::size_t mark)
      : array(heap.Make(bytes)), bytes(bytes), mark(static_cast<char>(mark | 1)) {
    std::fill_n(array.get(), bytes, this->mark);
  }
  [[nodiscard]] bool IsWhole() const {
    return std::cmp_equal(std::count(array.get(), array.get() + bytes, mark), bytes);
  }

  std::shared_ptr<char> array;
  std::size_t bytes = 0;
  char mark = 0;
};

std::vector<Filled> Fill(ArrayHeap& heap) {
  std::vector<Filled> all(kArrays);
  for (std::size_t i = 0; i < kArrays; ++i) all[i] = Filled(heap, kArrayBytes, i);
  return all;
}

TEST(ArrayHeap, ArraysKeepTheirBytesWhileOthersComeAndGo) {
  ArrayHeap heap;
  const auto churn = [&](int seed) {
    std::mt19937 random(seed);
    std::vector<Filled> own(30);
    for (int turn = 0; turn < 2000; ++turn) {
      Filled& one = own[random() % own.size()];
      ASSERT_TRUE(one.IsWhole());
      one = Filled(heap, random() % (2 << (turn % 16)), random());
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(one.array.get()) % 64, 0);
      if (turn % 100 == 0) heap.ReturnFreed();
    }
  };
  const std::jthread other(churn, 1);
  churn(2);
}

TEST(ArrayHeap, NeighbouringGapsHoldALongerArray) {
  ArrayHeap heap;
  std::vector<Filled> all = Fill(heap);
  const void* first = all[5].array.get();
  for (const int freed : {5, 7, 6}) all[freed] = {};
  EXPECT_EQ(heap.Make(3 * kArrayBytes).get(), first);
}

TEST(ArrayHeap, EvictedArraysAreGivenBackThoughTheirNeighboursLive) {
  ArrayHeap heap;
  std::vector<Filled> all = Fill(heap);
  const std::span range(all[0].array.get(), kAllBytes);
  const std::size_t resident = ResidentBytesOf(range);
  const std::uint64_t held = memory::Held();

  all[1] = {};
  heap.ReturnFreed();
  EXPECT_EQ(ResidentBytesOf(range), resident) << "so little isn't worth a huge page";

  for (std::size_t i = 1; i < kArrays; i += 2) all[i] = {};
  heap.ReturnFreed();
  EXPECT_LT(ResidentBytesOf(range), kAllBytes / 10 * 6);
  EXPECT_GT(held - memory::Held(), kAllBytes / 10 * 4);
  EXPECT_TRUE(std::ranges::all_of(all, &Filled::IsWhole));
}

}  // namespace
}  // namespace shellcube
