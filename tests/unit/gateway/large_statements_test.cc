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

}  // namespace
}  // namespace shellcube::gateway
