#include "cli/members/rival_report.h"

#include <gtest/gtest.h>

#include <vector>

namespace shellcube::cli {
namespace {

TEST(RivalReport, ManyLoadsHideNoOtherDeed) {
  std::vector<cluster::Rival> rivals(2);
  pb::Table& table = *rivals.front().snapshot.state.add_tables();
  table.mutable_schema()->set_name("visits");
  for (int night = 0; night < 30; ++night) table.add_batch_log()->set_name(std::to_string(night));
  table.add_retractions()->set_condition("site = 1");
  const std::string text = DescribeRivals(rivals);
  EXPECT_TRUE(text.contains("the retraction from visits where site = 1")) << text;
  EXPECT_TRUE(text.contains("10 more loads")) << text;
}

}  // namespace
}  // namespace shellcube::cli
