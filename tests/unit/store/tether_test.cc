#include "store/tether.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <set>
#include <thread>

#include "base/pace.h"

namespace shellcube::store {
namespace {

Result<int> OwnThread() { return gettid(); }
Result<int> OwnNiceness() { return getpriority(PRIO_PROCESS, gettid()); }

TEST(Tether, ReadsInTurnShareTheirThread) {
  constexpr std::size_t kReads = 200;
  Tether tether;
  std::set<int> threads;
  for (std::size_t read = 0; read < kReads; ++read) threads.insert(*tether.Await(OwnThread));
  EXPECT_FALSE(threads.contains(gettid()));
  EXPECT_LT(threads.size(), kReads / 2);
}

TEST(Tether, WorkHasItsCallersPriority) {
  Tether tether;
  std::jthread([&] {
    YieldToQueries();
    EXPECT_EQ(*tether.Await(OwnNiceness), *OwnNiceness());
  }).join();
  EXPECT_EQ(*tether.Await(OwnNiceness), *OwnNiceness());
}

TEST(Tether, AThreadThatHangsIsLeftBehind) {
  Tether tether;
  ASSERT_TRUE(tether.Await(OwnThread));
  std::promise<void> mended;
  const auto hang = [&tether, until = mended.get_future().share()]() -> Result<int> {
    tether.Cut();
    until.wait();
    return 0;
  };
  const Result<int> hung = tether.Await(hang);
  EXPECT_TRUE(!hung && hung.error().Is(code::kIo));
  EXPECT_FALSE(tether.Await(OwnThread));
  tether.Mend();
  EXPECT_TRUE(tether.Await(OwnThread));
  mended.set_value();
}

}  // namespace
}  // namespace shellcube::store
