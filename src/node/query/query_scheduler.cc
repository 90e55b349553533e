#include "node/query/query_scheduler.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <ranges>
#include <thread>
#include <utility>

#include "base/pace.h"
#include "net/rpc.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;

// A further lane learns every label again, clears tables of its own and needs a merge, which can
// double the cost of a scan with many groups. So it must have this much to do.
constexpr std::chrono::microseconds kLeastShareWhenBusy = 200ms;
constexpr auto kLeastShareWhenIdle = 300us;

// A thread stays with a job for this long before it looks at the others.
constexpr auto kQuantum = 500us;

// Scans leave nothing of the queue in the cache, so the whole of it is seldom read.
constexpr auto kBetweenLooksForStopped = 50ms;

// Longer than jobs wait in a queue that anyone would put up with.
constexpr auto kHeadStartOfFirst = 60s;
// They have only the shorter one while they take over half of the node, or they could starve scans.
constexpr auto kHeadStartOfAFlood = 1s;
constexpr auto kBurstOfFirst = 250ms;  // By which they may be ahead of that half.

// In the moving average: more is steadier, and follows a change of load later.
constexpr int kWaitsRemembered = 16;

}  // namespace

QueryScheduler::Clock::duration QueryScheduler::Entry::StepCost() const {
  return spent / std::max<std::int64_t>(static_cast<std::int64_t>(steps_timed), 1);
}

std::size_t QueryScheduler::Entry::ReadySteps() const {
  return ticket.steps - next_step + resumed.size();
}

bool QueryScheduler::Entry::CanTakeThread() const {
  return ReadySteps() != 0 && (running == 0 || !has_one_lane);
}

bool QueryScheduler::Entry::WantsThread(bool has_idle_core) const {
  if (!CanTakeThread()) return false;
  if (running == 0 || (has_idle_core && (ticket.spread || !resting_lanes.empty()))) return true;
  const Clock::duration least_share = has_idle_core ? kLeastShareWhenIdle : kLeastShareWhenBusy;
  const auto left = static_cast<std::int64_t>(ReadySteps());
  return StepCost() * left > least_share * static_cast<std::int64_t>(running);
}

QueryScheduler::~QueryScheduler() {
  Lock lock(mutex_);
  stopping_ = true;
  wake_.notify_all();
  ended_.wait(lock, [this] { return threads_ == 0; });
}

bool QueryScheduler::Submit(std::shared_ptr<QueryJob> job, const Ticket& ticket) {
  Entries made;
  const auto entry = made.insert(made.end(), {.job = std::move(job), .ticket = ticket});
  entry->work = std::make_unique<Work>(
      ticket.owner, Work::Hooks{.is_cancelled = [entry] { return entry->job->cancelled(); },
                                .on_heavy = [this, entry] { MakeHeavy(entry); }});
  Lock lock(mutex_);
  if (entries_.size() + heavy_.size() >= options_.max_jobs) return false;
  entry->serial = ++submitted_;
  const Clock::duration head_start = HeadStartOf(ticket.owner.user);
  NoteWanted(Clock::now());
  entry->queued = wanted_noted_ - head_start;
  const bool is_flood = firsts_repaid_at_ > Clock::now() + kBurstOfFirst;
  const auto of_first = is_flood ? kHeadStartOfAFlood : kHeadStartOfFirst;
  entry->turn = ticket.arrival - (ticket.goes_first ? of_first : head_start);
  entries_.splice(entries_.end(), made);
  SetTurn(entry, entry->turn);
  backlog_ += ticket.parcels;
  while (threads_ < options_.threads) StartThread();
  if (idle_threads_ == 0) WakeIfWanted();
  const std::size_t wanted = std::min(idle_threads_, ticket.spread ? ticket.steps : 1);
  const bool wants_all = wanted > 1 && wanted == idle_threads_;
  lock.unlock();
  if (wants_all) wake_.notify_all();
  for (std::size_t i = 0; !wants_all && i < wanted; ++i) wake_.notify_one();
  return true;
}

QueryScheduler::Census QueryScheduler::TakeCensus() const {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  Census census{.heavy_jobs = heavy_.size()};
  for (const Entries* some : {&entries_, &heavy_}) {
    for (const Entry& entry : *some) {
      census.parcels += entry.ticket.parcels;
      census.memory_bytes += entry.work->memory_bytes();
      if (entry.running == 0) continue;
      census.longest_step = std::max(census.longest_step, now - entry.last_step_began);
    }
  }
  return census;
}

// Each user waits in proportion to the jobs that she has here, so all are served at the same rate.
QueryScheduler::Clock::duration QueryScheduler::HeadStartOf(std::uint64_t user) {
  const auto own = static_cast<std::int64_t>(++jobs_of_users_[user]);
  const auto most = static_cast<std::int64_t>(std::ranges::max(std::views::values(jobs_of_users_)));
  return usual_wait_ * (most - own) / most;
}

// It is called before `entries_` gains or loses a job, and at each step.
void QueryScheduler::NoteWanted(Clock::time_point now) {
  const auto cores = static_cast<std::int64_t>(std::min(entries_.size(), options_.threads));
  NoteWantedTime((now - std::exchange(wanted_noted_, now)) * cores);
}

void QueryScheduler::EndOrdinary(const Entry& entry) {
  NoteWanted(Clock::now());
  if (entry.excess > 0s) --receding_;
  const std::uint64_t user = entry.ticket.owner.user;
  if (--jobs_of_users_[user] == 0) jobs_of_users_.erase(user);
}

void QueryScheduler::StartThread() {
  ++threads_;
  ++idle_threads_;
  std::thread([this] { Serve(); }).detach();
}

void QueryScheduler::WakeIfWanted() {
  if (Pick()) idle_threads_ > 0 ? wake_.notify_one() : StartThread();
}

void QueryScheduler::Serve() {
  pthread_setname_np(pthread_self(), "query");
  // Waking this thread must not push aside the network thread that has more requests to read.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  net::SendFromThisThread();

  Lock lock(mutex_);
  --idle_threads_;
  while (!stopping_) {
    HurryStopped();
    if (const auto entry = Pick()) {
      const auto until = Clock::now() + kQuantum;
      while (RunStep(*entry, lock) && Clock::now() < until) continue;
    } else if (threads_ - running_heavy_ > options_.threads) {
      break;  // It was started for a heavy job.
    } else {
      ++idle_threads_;
      // Nothing tells of a job that is stopped while its steps wait.
      if (entries_.empty() && heavy_.empty()) {
        wake_.wait(lock);
      } else {
        wake_.wait_for(lock, kBetweenLooksForStopped);
      }
      --idle_threads_;
    }
  }
  --threads_;
  ended_.notify_all();
}

std::optional<QueryScheduler::Entries::iterator> QueryScheduler::Pick() {
  // Their Works decide when heavy jobs run. Lanes beyond the cores would only take memory.
  const auto heavy = std::ranges::find_if(heavy_, [&](const Entry& entry) {
    return entry.CanTakeThread() && (entry.running == 0 || running_heavy_ < options_.threads);
  });
  // It passes over only jobs that have a thread, so it never goes far.
  for (const bool has_idle_core : {false, true}) {
    if (running_ >= options_.threads) break;
    const auto first = std::ranges::find_if(
        entries_, [&](const Entry& entry) { return entry.WantsThread(has_idle_core); });
    if (first != entries_.end()) return first;
  }
  return heavy == heavy_.end() ? std::nullopt : std::optional(heavy);
}

// They end at their next step, which frees their memory and their place.
void QueryScheduler::HurryStopped() {
  const auto now = Clock::now();
  if (now < next_look_for_stopped_) return;
  next_look_for_stopped_ = now + kBetweenLooksForStopped;
  const auto hurries = [](Entry& entry) {
    if (entry.ReadySteps() + entry.waiting.size() == 0 ||
        !(entry.job->cancelled() || entry.work->is_stopped())) {
      return false;
    }
    std::ranges::copy(std::exchange(entry.waiting, {}), std::back_inserter(entry.resumed));
    return true;
  };
  std::ranges::for_each(heavy_, hurries);
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; hurries(*entry)) {
      entry->turn = Clock::time_point::min();
      entries_.splice(entries_.begin(), entries_, entry);
    }
  }
}

void QueryScheduler::Resume(std::uint64_t serial, std::size_t step) {
  const std::scoped_lock lock(mutex_);
  for (Entries* some : {&entries_, &heavy_}) {
    const auto entry = std::ranges::find(*some, serial, &Entry::serial);
    if (entry == some->end() || std::erase(entry->waiting, step) == 0) continue;
    entry->resumed.push_back(step);
    if (!stopping_) WakeIfWanted();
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

// All that are past their allowances keep one part of the node between them.
void QueryScheduler::Recede(Entries::iterator entry) {
  const Clock::duration excess = (entry->spent / static_cast<std::int64_t>(options_.threads)) -
                                 std::max(options_.allowance, usual_wait_ / 2);
  if (excess <= entry->excess) return;
  if (entry->excess == 0s) ++receding_;
  const Clock::duration more = excess - std::exchange(entry->excess, excess);
  SetTurn(entry, entry->turn + (options_.yield_factor * receding_ * more));
}

void QueryScheduler::MakeHeavy(Entries::iterator entry) {
  const std::scoped_lock lock(mutex_);
  running_ -= entry->running;
  running_heavy_ += entry->running;
  entry->is_heavy = true;
  EndOrdinary(*entry);
  heavy_.splice(heavy_.end(), entries_, entry);
  while (threads_ < options_.threads + running_heavy_) StartThread();
  WakeIfWanted();
}

std::size_t& QueryScheduler::RunningLike(const Entry& entry) {
  return entry.is_heavy ? running_heavy_ : running_;
}

// Returns whether the job has steps that are ready.
bool QueryScheduler::RunStep(Entries::iterator entry, Lock& lock) {
  const auto started = entry->last_step_began = Clock::now();
  NoteWanted(started);
  // The disks should hear of every step before any is scanned.
  const bool is_new = entry->next_step < entry->ticket.steps;
  const std::size_t step = is_new ? entry->next_step++ : entry->resumed.back();
  if (!is_new) entry->resumed.pop_back();
  if (is_new && step == 0 && !entry->ticket.goes_first) {
    usual_wait_ += (started - entry->queued - usual_wait_) / kWaitsRemembered;
  }
  const std::size_t begun = entry->next_step - entry->waiting.size() - entry->resumed.size();
  entry->work->SetProgress(static_cast<double>(begun) / static_cast<double>(entry->ticket.steps));
  ++entry->running;
  ++RunningLike(*entry);
  if (entry->resting_lanes.empty()) entry->resting_lanes.push_back(entry->lanes++);
  const std::size_t lane = entry->resting_lanes.back();
  entry->resting_lanes.pop_back();
  WakeIfWanted();
  lock.unlock();

  const bool goes_on = entry->job->Step(step, lane, *entry->work);
  QueryJob::Wait wait = goes_on ? entry->job->TakeWait(step) : nullptr;
  const auto took = Clock::now() - started;

  lock.lock();
  entry->spent += took;
  if (entry->ticket.goes_first && !entry->is_heavy) {
    firsts_repaid_at_ = std::max(firsts_repaid_at_, started) +
                        (2 * took / static_cast<std::int64_t>(options_.threads));
    firsts_repaid_at_ = std::min(firsts_repaid_at_, started + took + kHeadStartOfAFlood);
  }
  if (!entry->is_heavy) Recede(entry);
  const bool waits = wait != nullptr;
  if (waits) {
    entry->waiting.push_back(step);
    entry->resting_lanes.push_back(lane);  // Another thread may resume it at once.
    lock.unlock();
    std::exchange(wait, nullptr)([this, serial = entry->serial, step] { Resume(serial, step); });
    lock.lock();
  } else {
    ++entry->steps_timed;
  }
  entry->is_failed |= !goes_on;
  if (entry->is_failed) {
    entry->next_step = entry->ticket.steps;
    entry->waiting.clear();
    entry->resumed.clear();
  }
  const auto has_more = [&] { return entry->ReadySteps() + entry->waiting.size() != 0; };
  if (!waits && has_more()) {
    entry->resting_lanes.push_back(lane);
  } else if (!waits && entry->running > 1) {
    lock.unlock();
    entry->job->CloseLane(lane, *entry->work);
    lock.lock();
  }
  if (entry->running == 1 && !has_more()) return !Finish(entry, lock);
  --entry->running;
  --RunningLike(*entry);
  return entry->ReadySteps() != 0;
}

// Returns whether the job has ended.
bool QueryScheduler::Finish(Entries::iterator entry, Lock& lock) {
  backlog_ -= entry->ticket.parcels;
  lock.unlock();
  if (!entry->job->Finish(*entry->work)) {
    lock.lock();
    backlog_ += entry->ticket.parcels;
    --RunningLike(*entry);
    entry->serial = ++submitted_;  // What the first try waited for mustn't resume the second.
    entry->has_one_lane = true;
    entry->is_failed = false;
    entry->next_step = entry->running = entry->lanes = 0;
    entry->resting_lanes.clear();
    return false;
  }
  if (entry->job->cancelled()) entry->work->Cancel();
  entry->job.reset();
  lock.lock();
  --RunningLike(*entry);
  if (!entry->is_heavy) EndOrdinary(*entry);
  Entries ended;
  ended.splice(ended.end(), entry->is_heavy ? heavy_ : entries_, entry);
  lock.unlock();
  ended.clear();  // A stopped Work gives its memory back to the system, which takes a while.
  lock.lock();
  return true;
}

}  // namespace shellcube::node
