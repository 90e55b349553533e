#include "gateway/large_statements.h"

#include <gtest/gtest.h>

#include "base/memory_shares.h"
#include "gateway/fake_waiter.h"

namespace shellcube::gateway {
namespace {

TEST(LargeStatements, ARequestWaitsForMemoryThatWillComeBackAndForNoOther) {
  pb::Cuboid request;
  request.add_sets();
  for (const bool is_passing : {true, false}) {
    FakeWaiter waiter;
    int tries = 0;
    const auto answer = LargeStatements().Run({}, request, waiter, [&](auto&) -> Result<Bytes> {
      if (++tries > 4) return Bytes();
      return Fail(code::kOutOfMemory, is_passing ? MemoryShares::Crowded().cause : "too large");
    });
    EXPECT_EQ(answer.has_value(), is_passing);
  }
}

TEST(LargeStatements, ARequestIsTriedAFewTimesWhereOthersMayHaveTheMemory) {
  pb::Cuboid request;
  request.add_sets();
  FakeWaiter waiter;
  int tries = 0;
  const auto answer = LargeStatements().Run({}, request, waiter, [&](auto&) -> Result<Bytes> {
    ++tries;
    return Fail(code::kOutOfMemory, "the 3 MiB that caches, loads and sessions leave it");
  });
  EXPECT_TRUE(answer.error().Is(code::kOutOfMemory));
  EXPECT_GT(tries, 4);
}

TEST(LargeStatements, AWaitForMemoryThatNeverComesBackEnds) {
  pb::Cuboid request;
  request.add_sets();
  const Error crowded = MemoryShares::Crowded();
  for (const Error& error : {crowded, Fail(code::kOutOfMemory, crowded.cause).error()}) {
    FakeWaiter waiter;
    int tries = 0;
    LargeStatements large(std::chrono::milliseconds(100));
    const auto answer = large.Run({}, request, waiter, [&](auto&) -> Result<Bytes> {
      if (++tries > 8) return Bytes();
      return std::unexpected(error);
    });
    ASSERT_FALSE(answer);
    EXPECT_TRUE(answer.error().Is(code::kOutOfMemory));
    EXPECT_TRUE(answer.error().cause.contains("waited"));
  }
}

}  // namespace
}  // namespace shellcube::gateway
