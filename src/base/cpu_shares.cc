#include "base/cpu_shares.h"

#include <algorithm>
#include <tuple>

#include "base/pace.h"

namespace shellcube {
namespace {

using namespace std::chrono_literals;
using Clock = CpuShares::Clock;

// A statement is heavy past this many times the mean. Wide questions must stay ordinary, or they
// would set the p99. If they are 4% of all, their mean is under 25 times that of all, however large
// the table, so this allows five times their mean.
constexpr int kMeansAllowed = 128;
constexpr Clock::duration kLeastAllowance = 50ms;
constexpr int kStatementsRemembered = 1024;  // Forty wide ones.
constexpr int kLivesRemembered = 128;        // Queues grow and shrink within a second.

// What a statement uses beyond this part of the allowance is taken from its session's next. So a
// session that sends only costly statements becomes heavy, though none of them would be alone.
constexpr int kStatementsPerAllowance = 16;
// Longer than a client takes to send its next statement, and other members to finish this one.
constexpr auto kDebtLasts = 5s;
constexpr auto kRemembered = 60s;

// The budget lets heavy work have all the time that few statements leave. But while one of those is
// running it takes at most this part of the cores, and so makes that a third longer.
constexpr double kShareInCompany = 1.0 / 4;
// A statement's stages on other members, which may be on this machine, follow its stage here.
constexpr auto kCompanyLingers = 20ms;

// Somebody waits for it, and meanwhile it holds memory. So it never gets less than this.
constexpr double kLeastShare = 1.0 / 8;
// Rests are repaid in full only up to this, so that nothing stands still for long.
constexpr auto kLongestRest = 250ms;
constexpr auto kRestSaved = 2ms;  // Makes up for waking late.
// Whoever has a turn may be waiting for a disk, or for a lock that a waiter holds.
constexpr auto kLongestTurn = 100ms;
constexpr auto kBetweenLooksForCancel = 20ms;

// Changing work empties the caches, so a newcomer or a waiter may be this far behind.
constexpr auto kSlack = 10ms;

}  // namespace

CpuShares& CpuShares::OfProcess() {
  static auto* const shares = new CpuShares;
  return *shares;
}

// Work that takes the member less time than a crowd is waiting anyway does little harm. A few
// costly works also make others wait, and must not raise their own allowance by that.
Clock::duration CpuShares::UsualAllowance() const {
  constexpr int kFew = 16;
  const int crowd = std::clamp(ordinary_works_ - kFew, 0, kFew);
  const Clock::duration waited = mean_life_ * static_cast<int>(cores_) * crowd / kFew;
  return std::max({kLeastAllowance, kMeansAllowed * mean_cpu_, waited});
}

Clock::duration CpuShares::AllowanceOf(const Owner& owner) {
  const std::scoped_lock lock(sessions_mutex_);
  const Clock::duration allowance = LeftTo(owner, Clock::now());
  if (allowance > kProbation) ++ordinary_works_;
  return allowance;
}

Clock::duration CpuShares::LeftTo(const Owner& owner, Clock::time_point now) {
  if (now >= next_sweep_) {
    next_sweep_ = now + kRemembered;
    absl::erase_if(sessions_,
                   [&](const auto& named) { return named.second.last_seen + kRemembered < now; });
  }
  if (owner.session == 0) return UsualAllowance();
  Session& session = sessions_[owner.session];
  if (session.statement != owner.statement) {
    const Clock::duration owed =
        session.debt + session.cpu - (UsualAllowance() / kStatementsPerAllowance);
    // One cheap statement brings it below the allowance again.
    const Clock::duration most =
        UsualAllowance() + (UsualAllowance() / kStatementsPerAllowance / 2);
    const bool is_forgiven = now > session.last_seen + kDebtLasts;
    session = {.statement = owner.statement,
               .debt = is_forgiven ? 0s : std::clamp<Clock::duration>(owed, 0s, most)};
  }
  session.last_seen = now;
  if (owner.is_heavy) return kProbation;
  return std::max(UsualAllowance() - session.debt - session.cpu, kProbation);
}

void CpuShares::AddToStatement(const Owner& owner, Clock::duration cpu) {
  const auto found = sessions_.find(owner.session);
  if (found == sessions_.end() || found->second.statement != owner.statement) return;
  found->second.cpu += cpu;
  found->second.last_seen = Clock::now();
}

void CpuShares::Record(const Owner& owner, Clock::duration cpu, Clock::duration allowance,
                       Clock::duration life) {
  const std::scoped_lock lock(sessions_mutex_);
  if (allowance > kProbation) {
    --ordinary_works_;
    const auto session = sessions_.find(owner.session);
    // An exchange gives a node dozens of works for one statement.
    if (session == sessions_.end() || session->second.cpu == 0s || statements_ == 0) {
      statements_ = std::min(statements_ + 1, kStatementsRemembered);
      mean_cpu_ -= mean_cpu_ / statements_;
    }
    mean_cpu_ += cpu / statements_;
    // One that waited for a lost node mustn't raise it much.
    mean_life_ +=
        (std::min<Clock::duration>(life, (4 * mean_life_) + 10ms) - mean_life_) / kLivesRemembered;
  }
  AddToStatement(owner, cpu);
}

void CpuShares::LeaveOrdinary(Clock::time_point now) {
  if (now > last_ordinary_.load(std::memory_order_relaxed) + (kCompanyLingers / 16)) {
    last_ordinary_ = now;
  }
  --ordinary_threads_;
}

bool CpuShares::HasCompany(Clock::time_point now) const {
  return ordinary_threads_ > 0 || now < last_ordinary_.load() + kCompanyLingers;
}

bool CpuShares::HasCore(Clock::time_point now) const {
  const double cores = static_cast<double>(cores_) * (HasCompany(now) ? kShareInCompany : 1);
  return static_cast<double>(turns_) < cores || now > last_turn_ + kLongestTurn;
}

Clock::duration& CpuShares::Ledger::operator[](std::uint64_t key) {
  Clock::duration& served = served_[key];
  return served = std::max<Clock::duration>(served, level_ - kSlack);
}

void CpuShares::Ledger::OnTurn(std::uint64_t key) {
  level_ = std::max(level_, (*this)[key]);
  absl::erase_if(served_, [&](const auto& named) { return named.second <= level_ - kSlack; });
}

CpuShares::Waiter* CpuShares::Next() {
  const auto next = std::ranges::min_element(waiters_, {}, [&](const Waiter* waiter) {
    const Owner& owner = waiter->owner;
    const auto of_user = served_[owner.user] / kSlack;
    const auto of_session = users_[owner.user].sessions[owner.session] / kSlack;
    return std::tuple(of_user, owner.user, of_session, owner.session);
  });
  return next == waiters_.end() ? nullptr : *next;
}

void CpuShares::AwaitTurn(const Owner& owner, bool has_turn, absl::FunctionRef<bool()> gives_up) {
  std::unique_lock lock(turns_mutex_);
  if (has_turn) --turns_;
  Waiter self{.owner = owner};
  waiters_.insert(waiters_.begin(), &self);
  for (Clock::time_point look_for_cancel = Clock::now() + kBetweenLooksForCancel;;) {
    if (Clock::now() >= look_for_cancel) {
      lock.unlock();
      const bool has_given_up = gives_up();
      lock.lock();
      if (has_given_up) break;
      look_for_cancel = Clock::now() + kBetweenLooksForCancel;
    }
    const Clock::time_point now = Clock::now();
    Clock::time_point look_again = look_for_cancel;
    if (Waiter* next = HasCore(now) ? Next() : nullptr; next == &self) {
      if (now >= rest_ends_ || (!HasCompany(now) && BackgroundShare() >= 1)) break;
      look_again = std::min(look_again, rest_ends_);
    } else if (next != nullptr) {
      next->wake.notify_one();
    }
    self.wake.wait_until(lock, look_again);
  }
  std::erase(waiters_, &self);
  ++turns_;
  last_turn_ = Clock::now();
  served_.OnTurn(owner.user);
  users_[owner.user].sessions.OnTurn(owner.session);
  users_[owner.user].last_turn = last_turn_;
  absl::erase_if(
      users_, [&](const auto& named) { return named.second.last_turn + kRemembered < last_turn_; });
  if (Waiter* next = HasCore(last_turn_) ? Next() : nullptr) next->wake.notify_one();
}

void CpuShares::EndTurn() {
  const std::scoped_lock lock(turns_mutex_);
  --turns_;
  if (Waiter* next = Next()) next->wake.notify_one();
}

void CpuShares::Charge(const Owner& owner, Clock::duration cpu) {
  {
    const std::scoped_lock lock(sessions_mutex_);
    AddToStatement(owner, cpu);
  }
  const Clock::time_point now = Clock::now();
  const std::scoped_lock lock(turns_mutex_);
  served_[owner.user] += cpu;
  users_[owner.user].sessions[owner.session] += cpu;
  const double budget = BackgroundShare();
  const double share = std::clamp(budget, kLeastShare, HasCompany(now) ? kShareInCompany : 1);
  // Endless heavy work mustn't stop a night, so it is charged at most a quarter of the budget. What
  // else it takes is measured, and shrinks that.
  ChargeBackground(std::chrono::duration_cast<Clock::duration>(cpu * (budget / share / 4)));
  if (share >= 1) return;
  const auto owed =
      std::chrono::duration_cast<Clock::duration>(cpu / (share * static_cast<double>(cores_)));
  rest_ends_ = std::min(std::max(rest_ends_, now - cpu - kRestSaved) + owed, now + kLongestRest);
}

}  // namespace shellcube
