#include "base/work.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <barrier>
#include <latch>
#include <list>
#include <memory>
#include <thread>
#include <vector>

#include "base/cpu_shares.h"
#include "base/file.h"
#include "base/free_memory.h"
#include "base/memory_account.h"
#include "base/memory_shares.h"
#include "base/parallel.h"
#include "base/work_vector.h"

namespace shellcube {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMib = 1 << 20;

std::string SqlstateOf(const Status& status) { return status ? "" : status.error().sqlstate; }

class WorkMemory : public ::testing::Test {
 protected:
  void SetUp() override {
    ReturnFreedMemory();
    memory::SetLimit(1024 * kMib);
  }
  void TearDown() override { memory::SetLimit(limit_); }

  // Untouched, so it costs the test nothing.
  static WorkVector<char> Block(std::size_t mib) {
    WorkVector<char> block;
    block.reserve(mib * kMib);
    escaped = block.data();
    return block;
  }

  static Status Allocate(Work& work, std::size_t mib) {
    return work.Run([&] {
      Block(mib);
      return Status();
    });
  }

  // Has its memory until its work is stopped.
  struct Holder {
    Holder(std::uint64_t user, std::size_t mib) : work({.user = user}) {
      thread = std::jthread([this, mib] {
        outcome = work.Run([&]() -> Status {
          const WorkVector<char> block = Block(mib);
          holding.count_down();
          while (true) Checkpoint();
        });
      });
      holding.wait();
    }
    std::string End() {
      work.Cancel();
      thread.join();
      return SqlstateOf(outcome);
    }

    Work work;
    Status outcome;
    std::latch holding{1};
    std::jthread thread;
  };

 private:
  static inline std::atomic<char*> escaped;
  const std::uint64_t limit_ = memory::Limit();
};

TEST_F(WorkMemory, WasteThatWasForgottenIsFoundAgainNearTheLimit) {
  if (!ReturnFreedMemory()) GTEST_SKIP() << "waste isn't measured with this allocator";
  constexpr std::size_t kWasteBytes = 160 * kMib;
  void* waste = mmap(nullptr, kWasteBytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  memory::GiveBack();
  const std::uint64_t held = memory::Held();
  memory::SetLimit(held + (64 * kMib));
  for (int review = 0; review < 20; ++review) memory::ForgetSomeWaste();
  EXPECT_LT(memory::Held() + (kWasteBytes / 2), held);
  Work work({});
  EXPECT_EQ(SqlstateOf(Allocate(work, 80)), code::kOutOfMemory);
  munmap(waste, kWasteBytes);
  memory::GiveBack();
}

TEST_F(WorkMemory, TheAccountComesBackWhicheverThreadFrees) {
  const std::uint64_t before = memory::Held();
  for (int round = 0; round < 300; ++round) {
    std::list<std::string> made;
    std::jthread([&] { made.resize(100 + round, std::string(100, 'x')); }).join();
    std::jthread([&] { made.clear(); }).join();
  }
  EXPECT_NEAR(memory::Held(), before, 2 * memory::kSizeableBytes);
}

TEST_F(WorkMemory, WhatCanNeverFitIsRefusedBeforeItIsAllocatedAndLessMayFollow) {
  Work work({});
  EXPECT_EQ(SqlstateOf(Allocate(work, 1 << 30)), code::kOutOfMemory);
  EXPECT_EQ(SqlstateOf(Allocate(work, 513)), code::kOutOfMemory);
  EXPECT_EQ(SqlstateOf(Allocate(work, 400)), "");
}

TEST_F(WorkMemory, ThreadsThatAskAtOnceAreNotGrantedTheSameRoom) {
  constexpr int kThreads = 8;
  memory::SetLimit(256 * kMib);
  for (int round = 0; round < 50; ++round) {
    Work work({});
    std::barrier together(kThreads);
    std::atomic<int> granted = 0;
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        WorkVector<char> block;
        together.arrive_and_wait();
        granted += work.Run([&] {
                         block = Block(60);
                         return Status();
                       })
                       .has_value();
        together.arrive_and_wait();
      });
    }
    threads.clear();
    ASSERT_LE(granted, 2);
  }
}

TEST_F(WorkMemory, FreedMemoryGoesBackBeforeBlocksThatAreFilledLaterCouldPassTheLimit) {
  if (!ReturnFreedMemory()) GTEST_SKIP() << "a sanitizer has its own allocator";
  memory::SetLimit(256 * kMib);
  // What is freed is in gaps too short for the blocks below.
  std::vector<std::string> scattered(170, std::string(kMib, 'x'));
  for (std::size_t i = 0; i < scattered.size(); ++i) {
    if (i % 6 != 0) std::string().swap(scattered[i]);
  }
  const Status filled = Work({}).Run([] {
    std::vector<WorkVector<char>> blocks(12);
    for (WorkVector<char>& block : blocks) block = Block(10);
    for (WorkVector<char>& block : blocks) block.resize(block.capacity(), 'x');
    EXPECT_LT(ReadFigure("/proc/self/status", "RssAnon:").value_or(0) << 10, memory::Limit());
    return Status();
  });
  EXPECT_EQ(SqlstateOf(filled), "");
}

TEST_F(WorkMemory, SmallAllocationsAloneCannotRunAway) {
  memory::SetLimit(128 * kMib);
  const Status grown = Work({}).Run([]() -> Status {
    std::list<WorkVector<char>> blocks;
    while (blocks.size() < 128 * kMib / 1000) blocks.emplace_back(1000);
    return {};
  });
  EXPECT_EQ(SqlstateOf(grown), code::kOutOfMemory);
}

TEST_F(WorkMemory, ALibraryIsNeverUnwoundAndTheNextCheckpointStopsItsWork) {
  memory::SetLimit(128 * kMib);
  for (const bool is_cancelled : {false, true}) {
    Work work({});
    bool has_allocated = false;
    const Status outcome = work.Run([&] {
      if (is_cancelled) work.Cancel();
      const std::string large(80 * kMib, 'x');
      const std::list<std::string> small(1000, std::string(1000, 'x'));
      has_allocated = large.back() == small.back().back();
      Checkpoint();
      return Status();
    });
    EXPECT_TRUE(has_allocated);
    EXPECT_EQ(SqlstateOf(outcome), is_cancelled ? code::kCancelled : code::kOutOfMemory);
  }
}

TEST_F(WorkMemory, CachesGiveWayToAWorkThatIsAlone) {
  WorkVector<char> cached = Block(760);
  MemoryShares::OfProcess().SetGiveWay([&](std::uint64_t /*bytes*/) {
    return std::async(std::launch::async, [&] { WorkVector<char>().swap(cached); });
  });
  Work work({});
  EXPECT_EQ(SqlstateOf(Allocate(work, 400)), "");
  MemoryShares::OfProcess().SetGiveWay(nullptr);
}

TEST_F(WorkMemory, ARefusalIsPassingOnlyWhileABuildHasTheMemory) {
  const WorkVector<char> held = Block(760);
  Work work({});
  EXPECT_FALSE(MemoryShares::IsPassing(Allocate(work, 60).error()));
  const MemoryShares::Passing build;
  EXPECT_TRUE(MemoryShares::IsPassing(Allocate(work, 60).error()));
  EXPECT_FALSE(MemoryShares::IsPassing(Allocate(work, 600).error()));
}

TEST_F(WorkMemory, ARefusalIsPassingWhileAnotherLongRequestIsHeld) {
  const WorkVector<char> held = Block(760);
  Work work({});
  const MemoryShares::LongRequest own;
  EXPECT_FALSE(MemoryShares::IsPassing(Allocate(work, 60).error()));
  const MemoryShares::LongRequest other;
  EXPECT_TRUE(MemoryShares::IsPassing(Allocate(work, 60).error()));
}

TEST_F(WorkMemory, TheLargestWorkOfTheUserWhoHasMostGivesWay) {
  Holder largest(1, 280);
  Holder larger(2, 220);
  Holder smaller(2, 180);
  Work newcomer({.user = 3});
  EXPECT_EQ(SqlstateOf(Allocate(newcomer, 150)), "");
  EXPECT_EQ(largest.End(), code::kCancelled);
  EXPECT_EQ(larger.End(), kCrowded);
  EXPECT_EQ(smaller.End(), code::kCancelled);
}

TEST_F(WorkMemory, ASmallWorkFitsWhereALargeOneNoLongerDoes) {
  const WorkVector<char> of_a_build = Block(800);
  Work work({});
  EXPECT_EQ(SqlstateOf(Allocate(work, 6)), "");
  EXPECT_EQ(SqlstateOf(Allocate(work, 60)), code::kOutOfMemory);
}

TEST_F(WorkMemory, ABuildTakesItsRoomFromLargeWorks) {
  Holder query(1, 480);
  MakeRoom(600 * kMib);
  EXPECT_EQ(query.End(), kCrowded);
}

TEST(Work, ACancelUnwindsEveryThreadOfAParallelLoopWhoseStatusIsIgnored) {
  std::atomic<bool> cancelled = false;
  Work work({}, {.is_cancelled = [&] { return cancelled.load(); }});
  // Heavy work's threads take turns, so an endless one could keep a late one from starting.
  std::latch started(4);
  const Status outcome = work.Run([&] {
    std::ignore = ParallelFor(4, 4, [&](std::size_t index) -> Status {
      started.arrive_and_wait();
      if (index == 3) cancelled = true;
      while (true) Checkpoint();
    });
    return Status();
  });
  EXPECT_EQ(SqlstateOf(outcome), code::kCancelled);
}

TEST(CpuShares, AHeavyStatementEarnsNoNewAllowanceForItsPartsOrItsSuccessor) {
  CpuShares shares;
  const auto allowance = [&](std::uint64_t session, std::uint64_t statement) {
    return shares.AllowanceOf({.session = session, .statement = statement});
  };
  shares.Charge({.session = 1, .statement = 1}, allowance(1, 1) + 1s);
  EXPECT_EQ(allowance(1, 1), CpuShares::kProbation);
  EXPECT_EQ(allowance(1, 2), CpuShares::kProbation);
  EXPECT_GT(allowance(2, 2), CpuShares::kProbation);
  EXPECT_GT(allowance(1, 3), CpuShares::kProbation);
}

TEST(CpuShares, ASessionWithOnlyWideQuestionsBecomesHeavyAndOneWithAFewDoesNot) {
  CpuShares shares;
  CpuShares::Clock::duration of_wide{};
  for (std::uint64_t statement = 1; statement <= 3000; ++statement) {
    const auto run = [&](std::uint64_t session, CpuShares::Clock::duration cost) {
      const Owner owner{.session = session, .statement = statement};
      const auto allowance = shares.AllowanceOf(owner);
      shares.Record(owner, cost, allowance);
      return allowance;
    };
    const auto cost = statement % 25 == 0 ? 20ms : 1ms;
    ASSERT_GT(run(1, cost), cost);
    if (statement > 1000 && statement % 20 == 0) of_wide = run(2, 60ms);
  }
  EXPECT_EQ(of_wide, CpuShares::kProbation);
}

TEST(CpuShares, WorkThatTakesLessThanACrowdsWaitIsOrdinary) {
  CpuShares shares;
  for (int i = 0; i < 1000; ++i) shares.Record({}, 1ms, shares.AllowanceOf({}), 1400ms);
  for (int i = 0; i < 10; ++i) EXPECT_LT(shares.AllowanceOf({}), 200ms);
  for (int i = 0; i < 30; ++i) std::ignore = shares.AllowanceOf({});
  EXPECT_GT(shares.AllowanceOf({}), 1s);
}

TEST(CpuShares, AQuestionOfTwentyTimesTheOthersCostIsOrdinaryOnAnyTable) {
  for (const auto cost : {1ms, 100ms, 10'000ms}) {
    CpuShares shares;
    for (int i = 0; i < 500; ++i) {
      const auto allowance = shares.AllowanceOf({});
      shares.Record({}, std::min<CpuShares::Clock::duration>(cost, allowance), allowance);
    }
    EXPECT_GT(shares.AllowanceOf({}), 40 * cost);
  }
}

}  // namespace
}  // namespace shellcube
