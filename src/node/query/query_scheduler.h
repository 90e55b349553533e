// Shares a node's cores and its query memory between requests.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace shellcube::node {

// Work in steps of about equal cost, such as slices. Steps run in lanes, numbered from 0, each of
// which is on one thread at a time and may keep what its steps have found.
class QueryJob {
 public:
  struct Progress {
    bool go_on = true;             // False skips the steps that haven't begun.
    std::size_t memory_bytes = 0;  // Held by the whole job.
  };

  virtual ~QueryJob() = default;

  [[nodiscard]] virtual bool cancelled() const = 0;
  virtual Progress Step(std::size_t step, std::size_t lane) = 0;
  // The lane will get no more steps. It isn't called for a lane that was resting at the end.
  virtual void CloseLane(std::size_t /*lane*/) {}
  // Called once, after every step that began has ended.
  virtual void Finish() = 0;
};

// First come, first served, until a job has used its allowance. From then on its turn recedes as it
// runs, so that others overtake it, and it keeps 1/yield_factor of a busy node.
// Thread-safety: all methods, from any thread.
class QueryScheduler {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    std::size_t threads = 1;
    std::size_t max_jobs = 4096;
    // Above this, only the job with the most memory advances, until it ends and frees it.
    std::size_t memory_bytes = SIZE_MAX;
    Clock::duration allowance = std::chrono::milliseconds(50);  // Summed over threads.
    int yield_factor = 8;
  };
  struct Ticket {
    std::size_t steps = 1;
    std::size_t parcels = 0;  // Its weight in backlog().
    Clock::time_point arrival;
    bool spread = false;  // Use every idle thread from the start.
  };

  // Its threads start with the first job.
  explicit QueryScheduler(const Options& options) : options_(options) {}
  ~QueryScheduler();

  // False if the queue is full. A job has at most as many lanes as there are threads.
  [[nodiscard]] bool Submit(std::shared_ptr<QueryJob> job, const Ticket& ticket);

  [[nodiscard]] std::size_t backlog() const { return backlog_; }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    std::shared_ptr<QueryJob> job;
    Ticket ticket;
    Clock::time_point turn;
    std::size_t next_step = 0;
    std::size_t steps_timed = 0;
    Clock::duration spent{};
    std::size_t running = 0;
    std::size_t lanes = 0;
    std::vector<std::size_t> resting_lanes;
    std::size_t memory_bytes = 0;

    [[nodiscard]] Clock::duration StepCost() const;
    [[nodiscard]] bool WantsThread(bool has_idle_core) const;
  };
  using Entries = std::list<Entry>;  // In order of turn.
  using Lock = std::unique_lock<std::mutex>;

  void Work();
  Entries::iterator Pick();
  void HurryCancelled();
  [[nodiscard]] Clock::time_point TurnOf(const Entry& entry) const;
  void SetTurn(Entries::iterator entry, Clock::time_point turn);
  bool RunStep(Entries::iterator entry, Lock& lock);

  const Options options_;
  std::mutex mutex_;
  std::condition_variable wake_;
  Entries entries_;
  std::size_t idle_threads_ = 0;
  Clock::time_point next_look_for_cancelled_;
  bool stopping_ = false;
  std::atomic<std::size_t> backlog_ = 0;
  std::atomic<std::size_t> memory_bytes_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace shellcube::node
