#include "node/query/query_scheduler.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <utility>

#include "net/rpc.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;

// A further lane costs a scanner and a merge, so it must have this much to do.
constexpr std::chrono::microseconds kLeastShareWhenBusy = 10ms;
constexpr auto kLeastShareWhenIdle = 300us;

// A thread stays with a job for this long before it looks at the others.
constexpr auto kQuantum = 500us;

// Scans leave nothing of the queue in the cache, so the whole of it is seldom read.
constexpr auto kBetweenLooksForCancelled = 50ms;

}  // namespace

QueryScheduler::Clock::duration QueryScheduler::Entry::StepCost() const {
  return spent / std::max<std::int64_t>(static_cast<std::int64_t>(steps_timed), 1);
}

bool QueryScheduler::Entry::WantsThread(bool has_idle_core) const {
  if (next_step >= ticket.steps) return false;
  if (running == 0 || (has_idle_core && (ticket.spread || !resting_lanes.empty()))) return true;
  const Clock::duration least_share = has_idle_core ? kLeastShareWhenIdle : kLeastShareWhenBusy;
  const auto left = static_cast<std::int64_t>(ticket.steps - next_step);
  return StepCost() * left > least_share * static_cast<std::int64_t>(running);
}

QueryScheduler::~QueryScheduler() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  wake_.notify_all();
}

bool QueryScheduler::Submit(std::shared_ptr<QueryJob> job, const Ticket& ticket) {
  Lock lock(mutex_);
  if (entries_.size() >= options_.max_jobs) return false;
  entries_.push_back({.job = std::move(job), .ticket = ticket});
  SetTurn(std::prev(entries_.end()), ticket.arrival);
  backlog_ += ticket.parcels;
  while (threads_.size() < options_.threads) threads_.emplace_back([this] { Work(); });
  const std::size_t wanted = std::min(idle_threads_, ticket.spread ? ticket.steps : 1);
  const bool wants_all = wanted > 1 && wanted == idle_threads_;
  lock.unlock();
  if (wants_all) wake_.notify_all();
  for (std::size_t i = 0; !wants_all && i < wanted; ++i) wake_.notify_one();
  return true;
}

void QueryScheduler::Work() {
  pthread_setname_np(pthread_self(), "query");
  // Waking this thread must not push aside the network thread that has more requests to read.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  net::SendFromThisThread();

  Lock lock(mutex_);
  while (!stopping_) {
    HurryCancelled();
    if (const auto entry = Pick(); entry != entries_.end()) {
      const auto until = Clock::now() + kQuantum;
      while (RunStep(entry, lock) && Clock::now() < until) continue;
    } else {
      ++idle_threads_;
      wake_.wait(lock);
      --idle_threads_;
    }
  }
}

QueryScheduler::Entries::iterator QueryScheduler::Pick() {
  const auto end = entries_.end();
  if (memory_bytes_ > options_.memory_bytes) {
    const auto largest = std::ranges::max_element(entries_, {}, &Entry::memory_bytes);
    const bool has_lane = largest->running == 0 || !largest->resting_lanes.empty();
    return has_lane && largest->next_step < largest->ticket.steps ? largest : end;
  }
  // It passes over only jobs that have a thread, so it never goes far.
  for (const bool has_idle_core : {false, true}) {
    const auto first = std::ranges::find_if(
        entries_, [&](const Entry& entry) { return entry.WantsThread(has_idle_core); });
    if (first != end) return first;
  }
  return end;
}

// They end at their next step, which frees their memory and their place.
void QueryScheduler::HurryCancelled() {
  const auto now = Clock::now();
  if (now < next_look_for_cancelled_) return;
  next_look_for_cancelled_ = now + kBetweenLooksForCancelled;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->next_step < entry->ticket.steps && entry->job->cancelled()) {
      entry->turn = Clock::time_point::min();
      entries_.splice(entries_.begin(), entries_, entry);
    }
  }
}

// Most turns are the latest, and the rest mostly the earliest.
void QueryScheduler::SetTurn(Entries::iterator entry, Clock::time_point turn) {
  Entries held;
  held.splice(held.end(), entries_, entry);
  entry->turn = turn;
  auto place =
      !entries_.empty() && turn < entries_.front().turn ? entries_.begin() : entries_.end();
  while (place != entries_.begin() && turn < std::prev(place)->turn) --place;
  entries_.splice(place, held, entry);
}

QueryScheduler::Clock::time_point QueryScheduler::TurnOf(const Entry& entry) const {
  const auto excess = std::max(entry.spent - options_.allowance, Clock::duration());
  return entry.ticket.arrival +
         (options_.yield_factor * excess / static_cast<std::int64_t>(options_.threads));
}

// Returns whether the job has steps that haven't begun.
bool QueryScheduler::RunStep(Entries::iterator entry, Lock& lock) {
  const std::size_t step = entry->next_step++;
  ++entry->running;
  if (entry->resting_lanes.empty()) entry->resting_lanes.push_back(entry->lanes++);
  const std::size_t lane = entry->resting_lanes.back();
  entry->resting_lanes.pop_back();
  if (idle_threads_ > 0 && Pick() != entries_.end()) wake_.notify_one();
  lock.unlock();

  const auto started = Clock::now();
  const QueryJob::Progress progress = entry->job->Step(step, lane);
  const auto took = Clock::now() - started;

  lock.lock();
  entry->spent += took;
  ++entry->steps_timed;
  if (entry->spent > options_.allowance) SetTurn(entry, TurnOf(*entry));
  memory_bytes_ +=
      progress.memory_bytes - std::exchange(entry->memory_bytes, progress.memory_bytes);
  if (!progress.go_on) entry->next_step = entry->ticket.steps;
  if (entry->next_step < entry->ticket.steps) {
    entry->resting_lanes.push_back(lane);
  } else if (entry->running > 1) {
    lock.unlock();
    entry->job->CloseLane(lane);
    lock.lock();
  }
  const bool has_more = entry->next_step < entry->ticket.steps;
  if (--entry->running > 0 || has_more) return has_more;

  backlog_ -= entry->ticket.parcels;
  lock.unlock();
  entry->job->Finish();
  entry->job.reset();
  lock.lock();
  memory_bytes_ -= entry->memory_bytes;
  entries_.erase(entry);
  return false;
}

}  // namespace shellcube::node
