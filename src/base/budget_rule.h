// Decides how much background work a machine may do, from what its ordinary statements lose:
// docs/internals/fairness.md. journal/one-budget.md has the measurements behind its constants.
#pragma once

namespace shellcube {

// Uses no clock, and allocates nothing. Thread-safety: one owner at a time.
class BudgetRule {
 public:
  // The part of the cores' time that statements may lose. With what a night's first contacts take
  // before anything is charged, they keep nine tenths.
  static constexpr double kAllowedLoss = 0.08;
  // Work is blamed for at most so many times its charge. Resting any more would draw a night
  // out past ten minutes, and the rest of the loss may be a neighbour's doing.
  static constexpr double kMostBlame = 2;

  // What has happened since the last period. All but the first are for each core.
  struct Period {
    double seconds = 0;
    double running = 0;  // The time for which threads were in ordinary statements,
    double cpu = 0;      // and the CPU time that they got.
    double charged = 0;  // For background work.
    // For which ordinary statements were there to be served, though their threads may have been
    // blocked, or filling the cache.
    double wanted = 0;
  };

  void Add(const Period& period);

  // The charges that may be made, as a part of the cores' time. At 1, nothing need rest.
  [[nodiscard]] double share() const;

 private:
  double demand_ = 0;  // The part of the time that statements want.
  double since_charge_ = 0;
  // These sums fade. The first two are of periods with no background work.
  double quiet_running_ = 0.1;
  double quiet_cpu_ = 0.09;
  double lost_ = 0;
  double charged_ = 0;
};

}  // namespace shellcube
