#include "node/query/query_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <latch>
#include <random>

#include "base/pace.h"
#include "node/workers.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = QueryScheduler::Clock;

class FakeJob final : public QueryJob {
 public:
  FakeJob(std::function<bool(std::size_t, std::size_t)> step, std::function<void()> finish)
      : step_(std::move(step)), finish_(std::move(finish)) {}

  [[nodiscard]] bool cancelled() const override { return is_cancelled; }
  bool Step(std::size_t step, std::size_t lane, Work& work) override {
    return work.Run([&] { return Result<bool>(step_(step, lane)); }).value_or(false);
  }
  Wait TakeWait(std::size_t step) override { return wait_of ? wait_of(step) : nullptr; }
  bool Finish(Work& /*work*/) override {
    finish_();
    return true;
  }

  std::atomic<bool> is_cancelled = false;
  std::function<Wait(std::size_t step)> wait_of;

 private:
  std::function<bool(std::size_t, std::size_t)> step_;
  std::function<void()> finish_;
};

TEST(QueryScheduler, EveryStepRunsOnceAndNoLaneIsShared) {
  constexpr std::size_t kJobs = 500;
  constexpr std::size_t kThreads = 4;
  struct Record {
    std::array<std::atomic<int>, 20> runs{};
    std::array<std::atomic<bool>, kThreads> busy{};
  };
  std::latch finished(kJobs);
  QueryScheduler scheduler({.threads = kThreads});
  std::mt19937 random(3);
  for (std::size_t i = 0; i < kJobs; ++i) {
    const auto record = std::make_shared<Record>();
    const std::size_t steps = 1 + (random() % record->runs.size());
    const auto step = [record](std::size_t index, std::size_t lane) {
      EXPECT_FALSE(record->busy.at(lane).exchange(true));
      ++record->runs.at(index);
      std::this_thread::yield();
      record->busy.at(lane) = false;
      return true;
    };
    const auto finish = [record, steps, &finished] {
      for (std::size_t at = 0; at < record->runs.size(); ++at) {
        EXPECT_EQ(record->runs.at(at), at < steps ? 1 : 0);
      }
      finished.count_down();
    };
    ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(step, finish),
                                 {.steps = steps, .parcels = 3, .spread = i % 2 == 0}));
  }
  finished.wait();
  EXPECT_EQ(scheduler.backlog(), 0);
}

TEST(QueryScheduler, AJobThatIsHeldUpLeavesTheBackgroundNoIdleTime) {
  std::latch finished(1);
  QueryScheduler scheduler({.threads = 1});
  Workers disk("disk", 1, Priority::kNormal);
  const auto job = std::make_shared<FakeJob>([](std::size_t, std::size_t) { return true; },
                                             [&] { finished.count_down(); });
  const auto give_up = Clock::now() + 60s;
  double share = 1;
  job->wait_of = [&](std::size_t) -> QueryJob::Wait {
    share = BackgroundShare();
    if (share < 0.5 || Clock::now() > give_up) return nullptr;
    return [&](const QueryJob::Resume& resume) {
      disk.Post([resume] {
        std::this_thread::sleep_for(20ms);
        resume();
      });
    };
  };
  ASSERT_TRUE(scheduler.Submit(job, {.steps = 1, .parcels = 1}));
  finished.wait();
  EXPECT_LT(share, 0.5);
}

TEST(QueryScheduler, AStepThatWaitsRunsAgainInALaneOfItsOwn) {
  constexpr std::size_t kJobs = 500;
  constexpr std::size_t kThreads = 4;
  struct Record {
    std::array<std::atomic<std::size_t>, 8> runs{};
    std::array<std::atomic<bool>, kThreads> busy{};
  };
  std::latch finished(kJobs);
  QueryScheduler scheduler({.threads = kThreads});
  Workers disk("disk", 2, Priority::kNormal);
  for (std::size_t i = 0; i < kJobs; ++i) {
    const auto record = std::make_shared<Record>();
    const std::size_t steps = 1 + (i % record->runs.size());
    const auto waits_of = [i](std::size_t step) { return (i + step) % 3; };
    const auto step = [record, steps](std::size_t index, std::size_t lane) {
      EXPECT_LT(lane, steps);
      EXPECT_FALSE(record->busy.at(lane).exchange(true));
      ++record->runs.at(index);
      std::this_thread::yield();
      record->busy.at(lane) = false;
      return true;
    };
    const auto job = std::make_shared<FakeJob>(step, [record, steps, waits_of, &finished] {
      for (std::size_t at = 0; at < steps; ++at) EXPECT_EQ(record->runs.at(at), 1 + waits_of(at));
      finished.count_down();
    });
    job->wait_of = [record, waits_of, i, &disk](std::size_t index) -> QueryJob::Wait {
      if (record->runs.at(index) > waits_of(index)) return nullptr;
      return
          [i, &disk](const QueryJob::Resume& resume) { i % 5 == 0 ? resume() : disk.Post(resume); };
    };
    ASSERT_TRUE(scheduler.Submit(job, {.steps = steps, .parcels = 3, .spread = i % 2 == 0}));
  }
  finished.wait();
  EXPECT_EQ(scheduler.backlog(), 0);
}

TEST(QueryScheduler, AJobThatWaitsForEverHoldsNoThreadAndEndsWhenCancelled) {
  std::latch ended(1);
  std::latch overtaken(1);
  QueryScheduler scheduler({.threads = 1});
  const auto goes_on = [](std::size_t, std::size_t) { return true; };
  const auto stuck = std::make_shared<FakeJob>(goes_on, [&] { ended.count_down(); });
  stuck->wait_of = [job = stuck.get()](std::size_t) -> QueryJob::Wait {
    if (job->is_cancelled) return nullptr;
    return [](const QueryJob::Resume&) {};
  };
  ASSERT_TRUE(scheduler.Submit(stuck, {.steps = 3}));
  ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(goes_on, [&] { overtaken.count_down(); }),
                               {.arrival = Clock::now()}));
  overtaken.wait();
  EXPECT_FALSE(ended.try_wait());
  stuck->is_cancelled = true;
  ended.wait();
}

TEST(QueryScheduler, ASpreadJobHasEveryThreadAtOnce) {
  std::latch together(3);
  std::latch finished(1);
  QueryScheduler scheduler({.threads = 3});
  const auto step = [&](std::size_t, std::size_t) {
    together.arrive_and_wait();
    return true;
  };
  ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(step, [&] { finished.count_down(); }),
                               {.steps = 3, .spread = true}));
  finished.wait();
}

TEST(QueryScheduler, CellsOvertakeEvenOldScansUnlessTheyHaveFloodedTheNode) {
  QueryScheduler scheduler({.threads = 1});
  const auto order_after = [&](Clock::duration of_cells) {
    std::string order;
    std::latch finished(4);
    const auto submit = [&](std::function<void()> work, const QueryScheduler::Ticket& ticket) {
      const auto step = [work = std::move(work)](std::size_t, std::size_t) { return work(), true; };
      EXPECT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(step, [&] { finished.count_down(); }),
                                   ticket));
    };
    const auto submit_both = [&] {
      submit([&] { order += 'S'; }, {.arrival = Clock::now() - 20s});
      submit([&] { order += 'C'; }, {.arrival = Clock::now(), .goes_first = true});
    };
    submit([&] { std::this_thread::sleep_for(of_cells); }, {.goes_first = true});
    submit(submit_both, {.arrival = Clock::now()});
    finished.wait();
    return order;
  };
  EXPECT_EQ(order_after(0s), "CS");
  EXPECT_EQ(order_after(1s), "SC");
}

// The order of steps on one thread, when job S arrives `later` than the slow job L.
std::string OrderOfSteps(QueryScheduler::Options options, Clock::duration later,
                         bool goes_on = true) {
  std::string order;
  std::latch submitted(1);
  std::latch finished(2);
  QueryScheduler scheduler(options);
  const auto finish = [&] { finished.count_down(); };
  const auto slow = [&](std::size_t, std::size_t) {
    submitted.wait();
    std::this_thread::sleep_for(2ms);
    order += 'L';
    return goes_on;
  };
  const auto quick = [&](std::size_t, std::size_t) {
    order += 'S';
    return true;
  };
  EXPECT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(slow, finish), {.steps = 3}));
  EXPECT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(quick, finish),
                               {.arrival = Clock::time_point() + later}));
  submitted.count_down();
  finished.wait();
  return order;
}

TEST(QueryScheduler, AJobIsOvertakenOnlyPastItsAllowanceAndByABoundedTime) {
  EXPECT_EQ(OrderOfSteps({.allowance = 1h}, 1ms), "LLLS");
  EXPECT_EQ(OrderOfSteps({.allowance = 1ms}, 1ms), "LSLL");
  EXPECT_EQ(OrderOfSteps({.allowance = 1ms}, 1h), "LLLS");
}

TEST(QueryScheduler, AHeavyJobGivesUpTheOnlyThreadInTheMiddleOfAStep) {
  std::atomic<bool> is_overtaken = false;
  std::latch started(1);
  std::latch finished(2);
  QueryScheduler scheduler({.threads = 1});
  const auto finish = [&] { finished.count_down(); };
  const auto endless = [&](std::size_t, std::size_t) {
    started.count_down();
    while (!is_overtaken) Checkpoint();
    return true;
  };
  ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(endless, finish), {}));
  started.wait();
  const auto quick = [&](std::size_t, std::size_t) {
    EXPECT_EQ(scheduler.TakeCensus().heavy_jobs, 1);
    return is_overtaken = true;
  };
  ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(quick, finish), {}));
  finished.wait();
}

TEST(QueryScheduler, AFailedJobSkipsItsOtherSteps) {
  EXPECT_EQ(OrderOfSteps({}, 1ms, false), "LS");
}

TEST(QueryScheduler, JobsRunInOrderOfArrivalButCancelledOnesEndFirst) {
  std::string order;
  std::latch started(1);
  std::latch submitted(1);
  std::latch finished(6);
  QueryScheduler scheduler({});
  const auto finish = [&] { finished.count_down(); };
  const auto block = [&](std::size_t, std::size_t) {
    started.count_down();
    submitted.wait();
    std::this_thread::sleep_for(60ms);  // Longer than between two looks for cancelled jobs.
    return true;
  };
  ASSERT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(block, finish), {}));
  started.wait();
  for (const char name : std::string("cxadb")) {
    // A cancelled job may be stopped before its step, so it is their ends that are noted.
    const auto note_end = [&, name] {
      order += name;
      finish();
    };
    const auto job =
        std::make_shared<FakeJob>([](std::size_t, std::size_t) { return true; }, note_end);
    job->is_cancelled = name == 'x';
    EXPECT_TRUE(scheduler.Submit(job, {.arrival = Clock::time_point() + (1s * name)}));
  }
  submitted.count_down();
  finished.wait();
  EXPECT_EQ(order, "xabcd");
}

TEST(QueryScheduler, AFullQueueRefuses) {
  QueryScheduler scheduler({.threads = 0, .max_jobs = 1});
  EXPECT_TRUE(scheduler.Submit(std::make_shared<FakeJob>(nullptr, nullptr), {}));
  EXPECT_FALSE(scheduler.Submit(std::make_shared<FakeJob>(nullptr, nullptr), {}));
}

}  // namespace
}  // namespace shellcube::node
