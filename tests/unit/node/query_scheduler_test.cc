#include "node/query/query_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <latch>
#include <random>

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
  bool Finish(Work& /*work*/) override {
    finish_();
    return true;
  }

  bool is_cancelled = false;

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
    const auto step = [&order, name](std::size_t, std::size_t) {
      order += name;
      return true;
    };
    const auto job = std::make_shared<FakeJob>(step, finish);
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
