#include "base/cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "base/cache_limit.h"

namespace shellcube::cache {
namespace {

constexpr std::size_t kBytes = 1000;
constexpr std::size_t kFitting = 10;

class Cache : public ::testing::Test {
 protected:
  static void Use(std::span<Slot<int>> slots, int times) {
    for (int time = 0; time < times; ++time) {
      for (Slot<int>& slot : slots) {
        const auto make = [] { return std::make_shared<const int>(7); };
        ASSERT_EQ(**slot.GetOrMake(kBytes, 200, make), 7);
      }
    }
  }
  static std::size_t Full(std::span<const Slot<int>> slots) {
    return std::ranges::count_if(slots, &AnySlot::is_full);
  }

  testing::CacheLimit limit_{kFitting * kBytes};
  std::array<Slot<int>, kFitting> first_;
  std::array<Slot<int>, kFitting> second_;
};

TEST_F(Cache, KeepsOnlyWhatIsUsedAgain) {
  Use(first_, 1);
  EXPECT_EQ(HeldBytes(), 0);
  Use(first_, 1);
  EXPECT_EQ(HeldBytes(), kFitting * kBytes);
}

TEST_F(Cache, ALargeScanFlushesNothing) {
  Use(first_, 2);
  std::vector<Slot<int>> many(100 * kFitting);
  Use(many, 3);
  EXPECT_EQ(Full(first_), kFitting);
}

TEST_F(Cache, ALoopThatIsTooLongKeepsWhatFits) {
  std::vector<Slot<int>> loop(kFitting + 1);
  Use(loop, 50);
  EXPECT_EQ(Full(std::span(loop).first(kFitting)), kFitting);
}

TEST_F(Cache, TheLeastUsedMakesWayThoughItCameLast) {
  Use(first_, 2);
  Use(std::span(first_).first(kFitting - 1), 10);
  Use(second_, 10);
  EXPECT_EQ(Full(first_), kFitting - 1);
  EXPECT_FALSE(first_.back().is_full());
  EXPECT_EQ(Full(second_), 1);
}

TEST_F(Cache, KindsCompeteByTheirSavingForEachByte) {
  Use(first_, 5);
  Slot<int, Kind::kParticipantSets> lists;
  lists.Credit(Worth(5000));
  EXPECT_FALSE(lists.MakeRoom(3 * kBytes));
  lists.Put(std::make_shared<const int>(), 2 * kBytes);
  EXPECT_EQ(HeldBytes(Kind::kParticipantSets), 2 * kBytes);
  EXPECT_EQ(Full(first_), kFitting - 2);
}

TEST_F(Cache, OldUsesCountForLessAndInTheEndForNothing) {
  Use(first_, 100);
  Use(second_, 10);
  EXPECT_EQ(Full(second_), 0);
  Age(5);
  Use(second_, 10);
  EXPECT_EQ(Full(second_), kFitting);
  Age(5000);
  EXPECT_EQ(HeldBytes(), 0);
  Use(first_, 2);
  EXPECT_EQ(Full(first_), kFitting);
}

TEST_F(Cache, ALowerLimitKeepsTheBest) {
  Use(first_, 2);
  Use(std::span(first_).last(3), 1);
  SetLimit(3 * kBytes);
  EXPECT_EQ(Full(std::span(first_).last(3)), 3);
  EXPECT_EQ(HeldBytes(), 3 * kBytes);
}

TEST_F(Cache, ThreadsFillEvictAndDestroySlotsAtOnce) {
  std::vector<std::jthread> threads(4);
  for (unsigned seed = 0; std::jthread& thread : threads) {
    thread = std::jthread([this, random = std::mt19937(seed++)]() mutable {
      for (int turn = 0; turn < 2000; ++turn) {
        std::array<Slot<int>, 3> own;
        Use(own, static_cast<int>(random() % 8));
        Use(std::span(first_).subspan(random() % kFitting, 1), 1);
        if (turn % 16 == 0) Evict(kBytes * (random() % kFitting));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(HeldBytes(), Full(first_) * kBytes);
}

}  // namespace
}  // namespace shellcube::cache
