// Rests are checked from below only, so a slow machine can't fail these.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <ctime>
#include <future>
#include <latch>
#include <thread>

#include "base/cache_limit.h"
#include "base/file_digest.h"
#include "base/memory_account.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "base/restless_mutex.h"
#include "cluster/runtime/query_watch.h"
#include "cluster/transfer/build_tasks.h"
#include "node/build/build_gate.h"
#include "node/storage/copy_throttle.h"
#include "node/storage_nodes.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMebibyte = 1 << 20;

std::chrono::nanoseconds ThreadTime() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

// Linux checks CPU timers at its ticks. On a shared core, a thread that keeps asking for its CPU
// time is switched out between them.
void Spin() {
  for (const auto until = Clock::now() + 10ms; Clock::now() < until;) continue;
}

TEST(PaceTest, OnlyQueriesCauseRests) {
  EXPECT_EQ(RestAfter(1s, BackgroundShareBeside(0)), 0s);
  EXPECT_EQ(RestAfter(1s, BackgroundShareBeside(0.25)), 1s);
  EXPECT_EQ(BackgroundShareBeside(1), kLeastBackgroundShare);
}

TEST(PaceTest, TheLastBuildersTakeNoMoreTogetherThanAllDid) {
  constexpr std::size_t kNodes = 400;
  double before = 0;
  for (std::size_t busy = kNodes; busy > 0; --busy) {
    const double share = cluster::HurriedShare(kNodes, busy);
    EXPECT_LE(share * static_cast<double>(busy), kLeastBackgroundShare * kNodes * 1.001);
    EXPECT_GE(share, std::max(before, kLeastBackgroundShare));
    before = share;
  }
  EXPECT_DOUBLE_EQ(before, 1.0 / 3);
}

TEST(PaceTest, AShortLullInQueriesIsNoLeaveToHurry) {
  BusyGauge gauge;
  for (int sample = 0; sample < 100; ++sample) gauge.Add(true);
  for (int sample = 0; sample < 25; ++sample) EXPECT_EQ(gauge.Add(false), kLeastBackgroundShare);
  for (int sample = 0; sample < 200; ++sample) gauge.Add(false);
  EXPECT_GT(gauge.Add(false), 0.95);
}

TEST(PaceTest, APacedThreadRestsInTheMidstOfItsWork) {
  SetBackgroundShare(0.1);
  const auto began = Clock::now();
  std::thread([] {
    const PacedThread paced;
    while (ThreadTime() < 60ms) Spin();
  }).join();
  SetBackgroundShare(1);
  EXPECT_GT(Clock::now() - began, 300ms);
}

TEST(PaceTest, NoThreadRestsWhileItHoldsARestlessMutex) {
  const auto sleeps_in_some_work = [] {
    const auto sleeps = [] {
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_nvcsw;
    };
    const auto before = sleeps();
    for (const auto until = ThreadTime() + 100ms; ThreadTime() < until;) Spin();
    return sleeps() - before;
  };
  SetBackgroundShare(0.02);
  std::thread([&] {
    const PacedThread paced;
    RestlessMutex mutex;
    const std::scoped_lock lock(mutex);
    EXPECT_LT(sleeps_in_some_work(), 4);  // A page fault may sleep too.
    SetBackgroundShare(1);
  }).join();
}

TEST(PaceTest, ALoneBuildEvictsNothingForWhatItHasOnlyReserved) {
  const std::uint64_t limit = memory::Limit();
  const shellcube::testing::CacheLimit cache_limit;
  memory::SetLimit(16'000 * kMebibyte);
  memory::SetHeldElsewhere(10'000 * kMebibyte);
  cache::Slot<int> slot;
  slot.Put(std::make_shared<int>(), 1);
  EXPECT_NE(BuildGate(1, 4'000 * kMebibyte).Enter(3'000 * kMebibyte), nullptr);
  EXPECT_TRUE(slot.is_full());
  memory::SetHeldElsewhere(0);
  memory::SetLimit(limit);
}

TEST(PaceTest, ThreadsShareOneBudgetHoweverShortTheyAre) {
  SetBackgroundShare(0.1);
  const auto began = Clock::now();
  {
    std::vector<std::jthread> threads(20);
    for (std::jthread& thread : threads) {
      thread = std::jthread([] {
        const PacedThread paced;
        for (const auto until = ThreadTime() + 3ms; ThreadTime() < until;) continue;
      });
    }
  }
  SetBackgroundShare(1);
  EXPECT_GT(Clock::now() - began, 300ms);
}

TEST(PaceTest, TheRestForBytesLastsOnlyAsLongAsTheQueries) {
  SetBackgroundShare(0.1);
  const auto moved = std::async(std::launch::async, RestAfterMoving, 100'000 * kMebibyte);
  EXPECT_EQ(moved.wait_for(100ms), std::future_status::timeout);
  SetBackgroundShare(1);
  EXPECT_EQ(moved.wait_for(1min), std::future_status::ready);
}

TEST(PaceTest, APacedThreadsHelpersArePacedToo) {
  const auto paced_calls = [] {
    std::atomic<int> count = 0;
    std::latch together(3);
    ParallelFor(3, 3, [&](std::size_t) {
      together.arrive_and_wait();
      count += PacedThread::PriceHere();
      return Status();
    }).value();
    return count.load();
  };
  EXPECT_EQ(paced_calls(), 0);
  std::thread([&] {
    const PacedThread paced(2);
    EXPECT_EQ(paced_calls(), 3 * 2);
  }).join();
}

TEST(PaceTest, ALoaderRestsWhileANodeOnItsMachineHasQueries) {
  StorageNodes cluster(1);
  cluster[0].has_queries = true;
  {
    const std::jthread watch = cluster::WatchQueries(*cluster.admin, cluster.nodes);
    const auto deadline = Clock::now() + 1min;
    while (BackgroundShare() > kLeastBackgroundShare && Clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
    EXPECT_EQ(BackgroundShare(), kLeastBackgroundShare);
    cluster[0].has_queries = false;
    while (BackgroundShare() < 0.5 && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_GE(BackgroundShare(), 0.5);
  }
  EXPECT_EQ(BackgroundShare(), 1);
}

TEST(CopyThrottleTest, CopiesShareOneBudgetThatGrowsWithTheCores) {
  const Clock::time_point now = Clock::now();
  CopyThrottle small(1);
  EXPECT_EQ(small.Charge(kMebibyte, /*has_queries=*/false, now), 0s);
  const Clock::duration rest = small.Charge(8 * kMebibyte, true, now);
  EXPECT_GT(rest, 0s);
  EXPECT_EQ(small.Charge(8 * kMebibyte, true, now), (2 * rest) + CopyThrottle::kMostSaved);
  EXPECT_EQ(small.Charge(8 * kMebibyte, true, now + 1h), rest);
  EXPECT_EQ(CopyThrottle(8).Charge(64 * kMebibyte, true, now), rest);
}

TEST(CopyThrottleTest, TimeSpentFetchingAndStoringCountsAsRest) {
  const Clock::time_point began = Clock::now();
  const auto time_to_copy = [&](Clock::duration between_parts) {
    CopyThrottle throttle(1);
    Clock::time_point now = began;
    for (int part = 0; part < 100; ++part) {
      now += throttle.Charge(kMebibyte, true, now) + between_parts;
    }
    return now - between_parts - began;
  };
  EXPECT_EQ(time_to_copy(20ms), time_to_copy(0ms));
}

class GentleCopyTest : public ::testing::Test {
 protected:
  void ExpectCopiedTo(std::uint32_t node) {
    files_.Copy(2, shard_.key(), file_, NodeId{node}).value();
    EXPECT_EQ(cluster_[node].store().Read(DigestOf(file_)).value().view, bytes_.view);
  }

  StorageNodes cluster_;
  cluster::Files files_{*cluster_.admin, cluster_.nodes};
  pb::Shard shard_ = cluster_.NewShard(pb::SHARD_KIND_SLICE, 0);
  Bytes bytes_ = Bytes::Own(std::string((9 * kMebibyte) + 5, 'x') + "end");
  pb::File file_ = files_.Put(1, shard_, bytes_).value();
};

TEST_F(GentleCopyTest, QueriesAtEitherEndSlowACopy) {
  const auto least =
      RestAfter(WorkOfMoving(9 * kMebibyte), CopyThrottle::kShare) - CopyThrottle::kMostSaved;
  cluster_[3].has_queries = true;
  auto began = Clock::now();
  ExpectCopiedTo(3);
  EXPECT_GT(Clock::now() - began, least);

  for (int holder = 0; holder < 3; ++holder) cluster_[holder].has_queries = true;
  began = Clock::now();
  ExpectCopiedTo(4);
  EXPECT_GT(Clock::now() - began, least);
}

TEST_F(GentleCopyTest, ADamagedAndADeadHolderArePassedOver) {
  cluster_[0].disks.FlipFirstByte(DigestOf(file_));
  cluster_[1].Kill();
  ExpectCopiedTo(3);
  ExpectCopiedTo(4);
}

}  // namespace
}  // namespace shellcube::node
