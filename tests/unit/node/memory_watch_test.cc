#include "node/memory_watch.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace shellcube::node {
namespace {

TEST(CacheLimitTest, WhatIsEvictedAndStillResidentLeadsToNoMoreEvicting) {
  // Another program has just taken 400 of the 1,400 that were left.
  MemoryBytes bytes{.limit = 2800, .cached = 1400, .cacheable = 1000};
  for (int review = 0; review < 10; ++review) {
    const std::uint64_t kept = std::min(bytes.cached, CacheLimitFor(bytes));
    bytes.freed += bytes.cached - kept;
    bytes.cached = kept;
  }
  EXPECT_EQ(bytes.cached, 1200);
}

TEST(CacheLimitTest, GapsThatItCannotFillNeverUseUpTheMachine) {
  MemoryBytes bytes{.limit = 1'000'000, .cacheable = 900, .freed = 100'000};
  const std::uint64_t room = bytes.cacheable;
  for (int review = 0; review < 20; ++review) {
    bytes.cached = CacheLimitFor(bytes);
    ASSERT_LE(bytes.cached, room);
    bytes.cacheable = room - bytes.cached;
  }
  EXPECT_EQ(bytes.cached, room / 3 * 2);
}

TEST(CacheLimitTest, ItIsAtMostHalfOfTheNodes) {
  EXPECT_EQ(CacheLimitFor({.limit = 2800, .cacheable = 9000, .freed = 500}), 1400);
}

}  // namespace
}  // namespace shellcube::node
