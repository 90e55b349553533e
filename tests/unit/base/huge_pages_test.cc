#include "base/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace shellcube {
namespace {

TEST(PageJoiner, BringsNothingIntoMemoryWhereMostIsOut) {
  constexpr std::size_t kBytes = 64 << 20;
  auto* heap = static_cast<char*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::size_t page = getpagesize();
  std::fill_n(heap, kBytes, 7);
  // Three quarters of the second half go back.
  for (std::size_t at = kBytes / 2; at < kBytes; at += 4 * page) {
    ASSERT_EQ(madvise(heap + at, 3 * page, MADV_DONTNEED), 0);
  }
  PageJoiner().Join(std::chrono::seconds(10));
  std::vector<unsigned char> resident(kBytes / 4 / page);
  ASSERT_EQ(mincore(heap + (kBytes / 8 * 5), kBytes / 4, resident.data()), 0);
  EXPECT_EQ(std::ranges::count(resident, 1), resident.size() / 4);
  EXPECT_EQ(std::count(heap, heap + (kBytes / 2), 7), kBytes / 2);
  munmap(heap, kBytes);
}

}  // namespace
}  // namespace shellcube
