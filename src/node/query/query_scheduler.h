// Shares a node's cores between requests: see docs/internals/fairness.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/work.h"

namespace shellcube::node {

// Work in steps of about equal cost, such as slices. Steps run in lanes, numbered from 0, each of
// which is on one thread at a time and may keep what its steps have found. Whatever takes time or
// memory runs inside the job's Work.
class QueryJob {
 public:
  using Resume = std::function<void()>;
  // Starts what a step waits for. Any thread may then call Resume, while the scheduler lives.
  // It owns what it uses, since a job that is stopped doesn't wait for it.
  using Wait = std::move_only_function<void(const Resume&)>;

  virtual ~QueryJob() = default;

  [[nodiscard]] virtual bool cancelled() const = 0;
  // False skips the steps that haven't begun.
  virtual bool Step(std::size_t step, std::size_t lane, Work& work) = 0;
  // Called after a step that gave true. Unless this is null, the step isn't done, and holds no
  // thread until it is resumed or the job is stopped. It then runs again, perhaps in another lane.
  virtual Wait TakeWait(std::size_t /*step*/) { return nullptr; }
  // The lane will get no more steps. It isn't called for a lane that was resting at the end.
  virtual void CloseLane(std::size_t /*lane*/, Work& /*work*/) {}
  // Called after every step that began has ended. False asks to start again in one lane, which
  // takes less memory.
  virtual bool Finish(Work& work) = 0;
};

// Each user's jobs are served in order of arrival, and users get about equally many turns. Past its
// allowance a job's turn recedes as it runs, so that others overtake it. A job whose Work becomes
// heavy leaves the queue for threads of its own, even in the middle of a step.
// Thread-safety: all methods, from any thread.
class QueryScheduler {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    std::size_t threads = 1;
    std::size_t max_jobs = 4096;
    // Of the whole node's time. It grows with the wait in the queue, beside which it hardly shows.
    Clock::duration allowance = std::chrono::milliseconds(4);
    int yield_factor = 2;  // Jobs past their allowances keep one part in so many of a busy node.
  };
  struct Ticket {
    Owner owner;
    std::size_t steps = 1;
    std::size_t parcels = 0;  // Its weight in backlog().
    Clock::time_point arrival;
    bool spread = false;      // Use every idle thread from the start.
    bool goes_first = false;  // It is short, or its query has queued already.
  };

  // Its threads start with the first job.
  explicit QueryScheduler(const Options& options) : options_(options) {}
  // Drops the jobs that wait, and waits for the steps that run.
  ~QueryScheduler();

  // False if the queue is full. A job has at most as many lanes as there are threads.
  [[nodiscard]] bool Submit(std::shared_ptr<QueryJob> job, const Ticket& ticket);

  [[nodiscard]] std::size_t backlog() const { return backlog_; }
  // Of the jobs that haven't ended. Unlike the backlog, it has those that are being finished.
  struct Census {
    std::size_t parcels = 0;
    std::size_t heavy_jobs = 0;
    std::size_t memory_bytes = 0;
    Clock::duration longest_step{};  // For which a job has had threads, and begun no other step.
  };
  [[nodiscard]] Census TakeCensus() const;

 private:
  struct Entry {
    std::shared_ptr<QueryJob> job;
    Ticket ticket;
    std::uint64_t serial = 0;
    std::unique_ptr<Work> work;
    Clock::time_point queued;  // When it came, less its user's head start.
    Clock::time_point turn;
    Clock::time_point last_step_began;
    bool is_heavy = false;
    bool has_one_lane = false;
    bool is_failed = false;  // A step gave false.
    std::size_t next_step = 0;
    std::vector<std::size_t> waiting;  // Earlier steps that must run again, once resumed,
    std::vector<std::size_t> resumed;  // and those that have been.
    std::size_t steps_timed = 0;
    Clock::duration spent{};
    Clock::duration excess{};  // Of the whole node's time, past its allowance.
    std::size_t running = 0;
    std::size_t lanes = 0;
    std::vector<std::size_t> resting_lanes;

    [[nodiscard]] Clock::duration StepCost() const;
    [[nodiscard]] std::size_t ReadySteps() const;
    [[nodiscard]] bool CanTakeThread() const;
    [[nodiscard]] bool WantsThread(bool has_idle_core) const;
  };
  using Entries = std::list<Entry>;
  using Lock = std::unique_lock<std::mutex>;

  void Serve();
  void StartThread();
  void WakeIfWanted();
  std::optional<Entries::iterator> Pick();
  void HurryStopped();
  void Resume(std::uint64_t serial, std::size_t step);
  Clock::duration HeadStartOf(std::uint64_t user);
  void NoteWanted(Clock::time_point now);
  void EndOrdinary(const Entry& entry);
  void Recede(Entries::iterator entry);
  void SetTurn(Entries::iterator entry, Clock::time_point turn);
  void MakeHeavy(Entries::iterator entry);
  bool RunStep(Entries::iterator entry, Lock& lock);
  bool Finish(Entries::iterator entry, Lock& lock);
  std::size_t& RunningLike(const Entry& entry);

  const Options options_;
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::condition_variable ended_;
  Entries entries_;  // In order of turn.
  Entries heavy_;
  absl::flat_hash_map<std::uint64_t, std::size_t> jobs_of_users_;  // In `entries_`.
  Clock::duration usual_wait_{};                                   // Of the user with the most.
  int receding_ = 0;  // Those in `entries_` that have an excess.
  std::uint64_t submitted_ = 0;
  std::size_t threads_ = 0;
  std::size_t idle_threads_ = 0;
  std::size_t running_ = 0;  // Threads at work for `entries_`.
  std::size_t running_heavy_ = 0;
  Clock::time_point
      firsts_repaid_at_;  // When the jobs that went first will have had half the node.
  Clock::time_point next_look_for_stopped_;
  Clock::time_point wanted_noted_;
  bool stopping_ = false;
  std::atomic<std::size_t> backlog_ = 0;
};

}  // namespace shellcube::node
