#include "drive/tally.h"

#include <gtest/gtest.h>

namespace shellcube::drive {
namespace {

constexpr std::int64_t kSecond = 1'000'000;

TEST(Period, PercentilesAreRoundedUpByUnderOnePercent) {
  Period period(0, 10 * kSecond);
  for (std::int64_t ms = 1; ms <= 1000; ++ms)
    period.Add({.query_class = "a", .done_us = ms * 1000});
  const nlohmann::json all = period.Summary()["all"];
  for (const auto& [name, exact] : {std::pair{"p50_ms", 500}, {"p99_ms", 990}, {"p999_ms", 999}}) {
    EXPECT_GE(all[name].get<double>(), exact);
    EXPECT_LT(all[name].get<double>(), exact * 1.01);
  }
  EXPECT_EQ(all["max_ms"], 1000);
  EXPECT_EQ(all["per_second"], 100);
}

TEST(Period, AQuickRefusalIsAMiss) {
  Period period(0, kSecond);
  for (int run = 0; run < 99; ++run) period.Add({.query_class = "a", .done_us = 5000});
  period.Add({.query_class = "b", .done_us = 1, .error = "54000"});
  const nlohmann::json summary = period.Summary();
  EXPECT_EQ(summary["all"]["p99_ms"], 5);
  EXPECT_EQ(summary["all"]["p999_ms"], nullptr);
  EXPECT_EQ(summary["all"]["per_second"], 99);
  EXPECT_EQ(summary["b"]["p50_ms"], nullptr);
}

TEST(Period, LatencyBelongsWhereItFellDueAndThroughputWhereItEnded) {
  Period first(0, kSecond);
  Period second(kSecond, 2 * kSecond);
  for (Period* period : {&first, &second}) period->Add({.query_class = "a", .done_us = kSecond});
  EXPECT_EQ(first.Summary()["a"]["max_ms"], 1000);
  EXPECT_EQ(first.Summary()["a"]["per_second"], 0);
  EXPECT_EQ(second.Summary()["a"]["count"], 0);
  EXPECT_EQ(second.Summary()["a"]["per_second"], 1);
}

}  // namespace
}  // namespace shellcube::drive
