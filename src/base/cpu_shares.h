// Tells heavy work from ordinary work, and shares the background budget among the heavy: see
// docs/internals/fairness.md. journal/fair-shares.md has the measurements behind its constants.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/work.h"

namespace shellcube {

// Work uses it. Thread-safety: any thread.
class CpuShares {
 public:
  using Clock = Work::Clock;

  // The allowance of work whose statement is heavy, or whose session has just had a heavy one. It
  // lets a look-up through, but repeating a heavy statement doesn't earn a new allowance.
  static constexpr Clock::duration kProbation = std::chrono::milliseconds(1);

  static CpuShares& OfProcess();

  // How many threads of heavy work may run while there is no other.
  void SetCores(std::size_t cores) { cores_ = cores; }

  // The CPU time after which a new work of this owner is heavy.
  [[nodiscard]] Clock::duration AllowanceOf(const Owner& owner);
  // Of a work that has ended or has just become heavy. Charge takes the rest of a heavy one's.
  void Record(const Owner& owner, Clock::duration cpu, Clock::duration allowance,
              Clock::duration life = {});

  // A thread begins and ends ordinary work.
  void EnterOrdinary() { ++ordinary_threads_; }
  void LeaveOrdinary(Clock::time_point now);

  // Returns once the thread may run heavy work for a stint, or `gives_up`. Either way it then has a
  // turn, until EndTurn or its next call of this.
  void AwaitTurn(const Owner& owner, bool has_turn, absl::FunctionRef<bool()> gives_up);
  void EndTurn();
  // For heavy work.
  void Charge(const Owner& owner, Clock::duration cpu);

 private:
  struct Session {
    std::uint64_t statement = 0;
    Clock::duration cpu{};   // Of that statement.
    Clock::duration debt{};  // From those before it.
    Clock::time_point last_seen;
  };
  struct Waiter {
    Owner owner;
    std::condition_variable wake;
  };
  // The CPU time that each user, or each session, has had for heavy work. Whoever has had least
  // goes next. A newcomer starts level with the one who went last.
  class Ledger {
   public:
    Clock::duration& operator[](std::uint64_t key);
    void OnTurn(std::uint64_t key);

   private:
    absl::flat_hash_map<std::uint64_t, Clock::duration> served_;
    Clock::duration level_{};
  };
  struct User {
    Ledger sessions;
    Clock::time_point last_turn;
  };

  [[nodiscard]] Clock::duration UsualAllowance() const;
  Clock::duration LeftTo(const Owner& owner, Clock::time_point now);
  void AddToStatement(const Owner& owner, Clock::duration cpu);
  [[nodiscard]] bool HasCompany(Clock::time_point now) const;
  [[nodiscard]] bool HasCore(Clock::time_point now) const;
  Waiter* Next();

  std::atomic<std::size_t> cores_ = 1;
  std::atomic<std::size_t> ordinary_threads_ = 0;
  std::atomic<Clock::time_point> last_ordinary_;

  std::mutex sessions_mutex_;
  absl::flat_hash_map<std::uint64_t, Session> sessions_;
  Clock::time_point next_sweep_;
  int ordinary_works_ = 0;  // Between AllowanceOf and Record.
  int statements_ = 0;
  Clock::duration mean_cpu_{};   // Of a statement, as far as its allowance.
  Clock::duration mean_life_{};  // Of a work, from its arrival to its end.

  std::mutex turns_mutex_;
  std::vector<Waiter*> waiters_;
  Ledger served_;
  absl::flat_hash_map<std::uint64_t, User> users_;
  std::size_t turns_ = 0;
  Clock::time_point last_turn_;
  Clock::time_point rest_ends_;  // Until then, heavy work has had its share.
};

}  // namespace shellcube
