#include "base/budget_rule.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace shellcube {
namespace {

struct Machine {
  double demand = 1;
  double overhead = 0;  // What the kernel or a neighbour takes of a statement's time, when quiet.
  double blame = 0;     // The true cost of a second's charge. At 0 there is no background work.
};

// Gives what statements then lose to the background.
double Live(BudgetRule& rule, const Machine& machine, double seconds) {
  constexpr double kPeriod = 0.1;
  double taken = 0;
  for (int period = 0; period < seconds / kPeriod; ++period) {
    const double charged = machine.blame > 0 ? rule.share() : 0;
    taken = std::min(charged * machine.blame, 0.5);
    const double running = machine.demand * kPeriod;
    rule.Add({.seconds = kPeriod,
              .running = running,
              .cpu = running * (1 - machine.overhead) * (1 - taken),
              .charged = charged * kPeriod});
  }
  return machine.demand * taken;
}

TEST(BudgetRule, StatementsLoseTheSameWhateverTheWorkTrulyCosts) {
  for (const double overhead : {0.0, 0.2, 0.7}) {
    BudgetRule rule;
    Live(rule, {.overhead = overhead}, 30);
    for (const double blame : {1.0, 1.9, 1.3}) {
      EXPECT_NEAR(Live(rule, {.overhead = overhead, .blame = blame}, 30), BudgetRule::kAllowedLoss,
                  0.01);
    }
  }
}

TEST(BudgetRule, FewStatementsSlowNothing) {
  BudgetRule rule;
  EXPECT_EQ(rule.share(), 1);
  Live(rule, {.demand = 0.1}, 30);
  Live(rule, {.demand = 0.1, .blame = 1}, 30);
  EXPECT_EQ(rule.share(), 1);
}

TEST(BudgetRule, ANeighbourThatComesLaterStopsNothing) {
  BudgetRule rule;
  Live(rule, {}, 30);
  Live(rule, {.overhead = 0.7, .blame = 1}, 60);
  EXPECT_NEAR(rule.share(), BudgetRule::kAllowedLoss / BudgetRule::kMostBlame, 0.001);
}

TEST(BudgetRule, StatementsThatAreHeldUpStillWantTheCores) {
  BudgetRule rule;
  Live(rule, {}, 30);
  for (int period = 0; period < 300; ++period)
    rule.Add({.seconds = 0.1, .running = 0.03, .cpu = 0.03, .charged = 0.008, .wanted = 0.1});
  EXPECT_NEAR(rule.share(), BudgetRule::kAllowedLoss, 0.001);
}

TEST(BudgetRule, AShortLullIsNoLeaveToHurry) {
  BudgetRule rule;
  Live(rule, {}, 30);
  Live(rule, {.demand = 0, .blame = 1}, 1);
  EXPECT_LT(rule.share(), 1.5 * BudgetRule::kAllowedLoss);
  Live(rule, {.demand = 0, .blame = 1}, 6);
  EXPECT_EQ(rule.share(), 1);
}

}  // namespace
}  // namespace shellcube
