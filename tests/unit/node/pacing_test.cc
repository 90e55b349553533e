// Rests are checked from below only, so a slow machine can't fail these.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <ctime>
#include <format>
#include <future>
#include <latch>
#include <thread>

#include "base/cache_limit.h"
#include "base/file_digest.h"
#include "base/memory_account.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "base/restless_mutex.h"
#include "cluster/runtime/borrowed_budget.h"
#include "cluster/transfer/build_tasks.h"
#include "node/build/build_gate.h"
#include "node/storage_nodes.h"
#include "proto/hurry.pb.h"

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

void SetBackgroundShare(double share) {
  HurryBackground(0s);  // An earlier test's build may have begun one.
  FollowBudget(share < 1 ? std::optional(Grant{.share = share}) : std::nullopt);
}

TEST(PaceTest, APacedThreadRestsInTheMidstOfItsWork) {
  SetBackgroundShare(0.1);
  const auto began = Clock::now();
  std::thread([] {
    const PacedThread paced;
    while (ThreadTime() < 100ms) Spin();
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

TEST(PaceTest, NoMoreBuildsHoldMemoryThanTheBudgetCanDrive) {
  SetBackgroundShare(0.08);
  BuildGate gate(8, 100 * kMebibyte);
  BuildGate::Pass first = gate.Enter(1);
  const BuildGate::Pass second = gate.Enter(1);
  const auto third = std::async(std::launch::async, [&] { std::ignore = gate.Enter(1); });
  EXPECT_EQ(third.wait_for(100ms), std::future_status::timeout);
  first.reset();
  third.wait();
  SetBackgroundShare(1);
}

TEST(PaceTest, WorkThatGoesAheadWaitsOnlyForItsOwnCharges) {
  SetBackgroundShare(0.1);
  ChargeBackground(10s);
  EXPECT_EQ(ChargeAhead(1ms), 0s);
  EXPECT_GT(ChargeAhead(10s), 500ms);
  SetBackgroundShare(1);
}

TEST(PaceTest, ThreadsShareOneBudgetHoweverShortTheyAre) {
  SetBackgroundShare(0.1);
  const auto began = Clock::now();
  {
    std::vector<std::jthread> threads(30);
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

TEST(PaceTest, ABorrowersWorkIsRepaidByTheLendersBudget) {
  StorageNodes cluster(1);
  SetBackgroundShare(0.1);
  pb::BudgetRequest request;
  request.set_spent_us(1'000'000);
  const auto grant = cluster.admin->Ask<pb::BudgetGrant>(cluster[0].address, request, {}, 1min);
  SetBackgroundShare(1);
  EXPECT_EQ(grant.value().message.share(), 0.1);
  EXPECT_EQ(grant.value().message.rest_us(), 1'000'000);
}

TEST(PaceTest, AHurryRaisesOnlyASmallShareAndLapses) {
  SetBackgroundShare(0.04);
  HurryBackground(1h);
  EXPECT_EQ(BackgroundShare(), kHurriedShare);
  SetBackgroundShare(0.5);
  HurryBackground(1h);
  EXPECT_EQ(BackgroundShare(), 0.5);
  SetBackgroundShare(0.04);
  EXPECT_EQ(BackgroundShare(), 0.04);

  StorageNodes cluster(1);
  const auto asked = Clock::now();
  EXPECT_TRUE(cluster.admin->Ask<pb::Done>(cluster[0].address, pb::HurryRequest(), {}, 1min));
  EXPECT_TRUE(BackgroundShare() == kHurriedShare || Clock::now() - asked >= kHurryLasts);
  SetBackgroundShare(1);
}

TEST(PaceTest, OnlyTheLastOfTheBuildersThatALoadWaitsForIsHurried) {
  constexpr std::uint32_t kNodes = 8;
  StorageNodes cluster(kNodes);
  pb::BuildResponse built;
  built.add_shards();
  std::array<std::atomic<bool>, kNodes> are_hurried{};
  std::promise<void> hurried;
  Workers slow("slow", 1, Priority::kNormal);
  std::vector<std::unique_ptr<net::Network>> builders;
  std::vector<pb::BuildTask> tasks(kNodes);
  for (std::uint32_t id = 0; id < kNodes; ++id) {
    net::Network& builder =
        *builders.emplace_back(net::Network::Create(cluster[id].credentials(), 1).value());
    builder.Handle<pb::BuildRequest>({net::Role::kAdmin}, [&, id](const auto&, const auto& call) {
      if (id != 0) return call->Respond(built);
      slow.Post([&, call] {
        hurried.get_future().wait_for(1min);
        call->Respond(built);
      });
    });
    builder.Handle<pb::HurryRequest>({net::Role::kAdmin}, [&, id](const auto&, const auto& call) {
      if (!are_hurried[id].exchange(true) && id == 0) hurried.set_value();
      call->Respond(pb::Done());
    });
    builder.Handle<pb::NodeStatusRequest>({net::Role::kAdmin}, [](const auto&, const auto& call) {
      call->Respond(pb::NodeStatus());
    });
    builder.Listen("127.0.0.1:0").value();
    cluster.nodes[static_cast<int>(id)].set_address(std::format("127.0.0.1:{}", builder.port()));
    tasks[id].add_targets()->add_builders(id);
  }
  cluster::Peers peers(*cluster.admin, cluster.nodes);
  EXPECT_TRUE(cluster::RunTasks(peers, {}, tasks));
  for (std::uint32_t id = 0; id < kNodes; ++id) EXPECT_EQ(are_hurried[id], id == 0) << id;
}

TEST(PaceTest, RepairWaitsForNoOtherWorksCharges) {
  StorageNodes cluster(3);
  pb::GetPartRequest request;
  request.set_bytes(kMebibyte);
  *request.mutable_file() = cluster::Files(*cluster.admin, cluster.nodes)
                                .Put(1, cluster.NewShard(pb::SHARD_KIND_SLICE, 0),
                                     Bytes::Own(std::string(kMebibyte, 'x')), 1)
                                .value();
  request.mutable_file()->mutable_holders()->RemoveLast();
  const auto copier = net::Network::Create(cluster[0].credentials(), 1).value();
  SetBackgroundShare(0.1);
  ChargeBackground(1s);
  const auto part = copier->Ask<pb::FilePart>(cluster[0].address, request, {}, 1min);
  SetBackgroundShare(1);
  EXPECT_LT(part.value().message.rest_us(), 200'000);
}

TEST(PaceTest, AHolderThatMustRestLeavesTheNextPartsToAnother) {
  StorageNodes cluster(2);
  const std::string bytes(8 * kMebibyte, 'x');
  pb::File file = FileNamed(DigestOf(bytes), bytes.size());
  std::array<std::atomic<int>, 2> parts{};
  std::vector<std::unique_ptr<net::Network>> holders;
  for (const int id : {0, 1}) {
    net::Network& holder =
        *holders.emplace_back(net::Network::Create(cluster[id].credentials(), 1).value());
    holder.Handle<pb::GetPartRequest>({net::Role::kAdmin}, [&, id](const auto&, const auto& call) {
      ++parts[id];
      pb::FilePart part;
      part.set_rest_us(id == 0 ? 1'000'000 : 0);
      call->Respond(part, Bytes::Own(bytes.substr(0, kMebibyte)));
    });
    // A holder that takes over a tenth of a second is probed.
    holder.Handle<pb::NodeStatusRequest>({net::Role::kAdmin}, [](const auto&, const auto& call) {
      call->Respond(pb::NodeStatus());
    });
    holder.Listen("127.0.0.1:0").value();
    cluster.nodes[id].set_address(std::format("127.0.0.1:{}", holder.port()));
    file.add_holders(id);
  }
  cluster::Files files(*cluster.admin, cluster.nodes);
  EXPECT_TRUE(files.GetGently(file, [](std::size_t) { return 0us; }));
  EXPECT_GE(parts[0], 1);
  EXPECT_GE(parts[1], 1);
}

TEST(PaceTest, ALoaderDrawsOnTheBudgetOfANodeOnItsMachine) {
  StorageNodes cluster(1);
  auto lender = net::Network::Create(cluster[0].credentials(), 1).value();
  std::atomic<std::uint64_t> spent_us = 0;
  std::atomic<bool> is_late = false;
  std::atomic<bool> is_hurried = false;
  lender->Handle<pb::HurryRequest>({net::Role::kAdmin}, [&](const auto&, const auto& call) {
    is_hurried = true;
    call->Respond(pb::Done());
  });
  lender->Handle<pb::BudgetRequest>({net::Role::kAdmin},
                                    [&](const auto& request, const auto& call) {
                                      spent_us += request.spent_us();
                                      pb::BudgetGrant grant;
                                      grant.set_share(0.25);
                                      call->Respond(grant);
                                    });
  lender->Listen("127.0.0.1:0").value();
  cluster.nodes[0].set_address(std::format("127.0.0.1:{}", lender->port()));
  {
    const std::jthread borrowing =
        cluster::BorrowBudget(*cluster.admin, cluster.nodes, [&] { return is_late.load(); });
    const auto deadline = Clock::now() + 1min;
    while (BackgroundShare() != 0.25 && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(BackgroundShare(), 0.25);
    const std::uint64_t before = spent_us;
    ChargeBackground(1ms * CoreCount());
    while (spent_us == before && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(spent_us - before, 1000);
    EXPECT_FALSE(is_hurried);
    is_late = true;
    while (!is_hurried && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_TRUE(is_hurried);
  }
  EXPECT_EQ(BackgroundShare(), 1);
  SetBudgetCores(1);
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

TEST_F(GentleCopyTest, BothEndsOfACopyAreCharged) {
  TakeSpent();
  SetBackgroundShare(0.1);
  const auto began = Clock::now();
  ExpectCopiedTo(3);
  SetBackgroundShare(1);
  EXPECT_GT(Clock::now() - began, 1s);
  EXPECT_EQ(TakeSpent(), 2 * WorkOfMoving(bytes_.view.size()));
}

TEST_F(GentleCopyTest, ADamagedAndADeadHolderArePassedOver) {
  cluster_[0].disks.FlipFirstByte(DigestOf(file_));
  cluster_[1].Kill();
  ExpectCopiedTo(3);
  ExpectCopiedTo(4);
}

}  // namespace
}  // namespace shellcube::node
