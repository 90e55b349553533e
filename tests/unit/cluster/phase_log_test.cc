#include "cluster/transfer/phase_log.h"

#include <gtest/gtest.h>

#include <format>

namespace shellcube::cluster {
namespace {

TEST(PhaseLog, ShowsTheLongTailAndWhoWasInIt) {
  std::vector<PhaseEnd> ends = {
      {.name = "late", .after = std::chrono::seconds(300), .work = 16, .is_open = true}};
  for (int node = 9; node > 0; --node) {
    ends.push_back(
        {.name = std::format("n{}", node), .after = std::chrono::seconds(node), .work = 8});
  }
  EXPECT_TRUE(DescribePhase(ends).starts_with(
      "machines=10 open=1 half_s=5.0 most_s=9.0 all_s=300.0 usual_work=8 "
      "last=late:300.0:16,n9:9.0:8,"));
}

TEST(PhaseLog, OneMachineIsHalfAndAll) {
  EXPECT_EQ(DescribePhase({{.name = "n", .after = std::chrono::seconds(4), .work = 1}}),
            "machines=1 open=0 half_s=4.0 most_s=4.0 all_s=4.0 usual_work=1 last=n:4.0:1");
}

}  // namespace
}  // namespace shellcube::cluster
