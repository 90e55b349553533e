#include "gateway/result_cache.h"

#include <gtest/gtest.h>

#include <future>

#include "gateway/fake_waiter.h"

namespace shellcube::gateway {
namespace {

std::string Get(ResultCache& cache, std::uint64_t epoch, const std::string& key,
                const std::string& fresh, FakeWaiter&& waiter = FakeWaiter()) {
  const auto answer = cache.Get(epoch, key, waiter, [&] { return Bytes::Own(fresh); });
  return answer ? std::string(answer->view) : answer.error().sqlstate;
}

TEST(ResultCache, AnAnswerServesOnlyItsOwnEpochAndKey) {
  ResultCache cache(1 << 20);
  EXPECT_EQ(Get(cache, 1, "a", "a1"), "a1");
  EXPECT_EQ(Get(cache, 1, "a", "again"), "a1");
  EXPECT_EQ(Get(cache, 1, "b", "b1"), "b1");
  EXPECT_EQ(Get(cache, 2, "a", "a2"), "a2");
  EXPECT_EQ(Get(cache, 1, "a", "old"), "old");
  EXPECT_EQ(Get(cache, 2, "a", "again"), "a2");
}

TEST(ResultCache, AnAnswerThatOutlivesItsEpochIsNotKept) {
  ResultCache cache(1 << 20);
  FakeWaiter waiter;
  ASSERT_TRUE(cache.Get(1, "a", waiter, [&] { return Bytes::Own(Get(cache, 2, "b", "old")); }));
  EXPECT_EQ(Get(cache, 2, "a", "new"), "new");
}

TEST(ResultCache, TheLeastRecentlyUsedGoFirst) {
  ResultCache cache(10'000);
  Get(cache, 1, "used", "kept");
  Get(cache, 1, "unused", "kept");
  for (int i = 0; i < 100; ++i) {
    Get(cache, 1, std::to_string(i), std::string(500, 'x'));
    EXPECT_EQ(Get(cache, 1, "used", "lost"), "kept");
    EXPECT_LE(cache.bytes(), 10'000);
  }
  EXPECT_EQ(Get(cache, 1, "unused", "lost"), "lost");
}

// What a second call gets while the first computes `outcome`.
std::string Follow(const Result<Bytes>& outcome, bool cancelled) {
  ResultCache cache(0);
  FakeWaiter leader;
  FakeWaiter follower;
  follower.cancelled = cancelled;
  std::future<std::string> followed;
  std::ignore = cache.Get(1, "a", leader, [&] {
    followed = std::async(std::launch::async,
                          [&] { return Get(cache, 1, "a", "own", std::move(follower)); });
    follower.waiting.wait();
    return outcome;
  });
  return followed.get();
}

TEST(ResultCache, IdenticalQueriesInFlightShareOnlySuccess) {
  EXPECT_EQ(Follow(Bytes::Own("shared"), false), "shared");
  EXPECT_EQ(Follow(Fail(code::kCancelled, "cancelled"), false), "own");
  EXPECT_EQ(Follow(Bytes::Own("shared"), true), code::kCancelled);
}

}  // namespace
}  // namespace shellcube::gateway
