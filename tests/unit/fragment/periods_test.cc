#include "fragment/periods.h"

#include <gtest/gtest.h>

#include "schema/schema.h"

namespace shellcube::fragment {
namespace {

TEST(Periods, ASealedRunIsCutByYearAndLateFactsStayApart) {
  const pb::TableSchema schema = schema::ParseSchema(R"(table = "t"
measures = ["n integer"]
[dimensions]
birth = ["born date"]
time = ["day date"])",
                                                     "test")
                                     .value();
  pb::Layout layout;
  layout.add_fragment_by("time");
  Facts facts{.rows = 100};
  DimensionFacts& time = facts.dimensions.emplace_back();
  time.levels = {schema::FindColumn(schema, "day")->id()};
  time.paths.resize(1);
  // The last day of 1970, two days of 1971, one of 1969, and NULL.
  for (const auto& [day, rows] : std::vector<std::pair<Value, std::size_t>>{
           {364, 40}, {365, 20}, {729, 20}, {-1, 15}, {std::nullopt, 5}}) {
    time.members.resize(time.members.size() + rows, time.paths[0].size());
    time.paths[0].push_back(day);
  }
  facts = Concatenate(schema, {&facts, 1});

  std::map<std::int32_t, std::size_t> sizes;
  for (const auto& [period, rows] : RowsByPeriod(schema, layout, facts, 200)) {
    sizes[period] = rows.size();
  }
  EXPECT_EQ(sizes, (std::map<std::int32_t, std::size_t>{{0, 20}, {1970, 40}, {1971, 40}}));
  EXPECT_TRUE(RowsByPeriod(schema, layout, facts, 201).empty());
  EXPECT_TRUE(RowsByPeriod(schema, {}, facts, 200).empty());  // Nobody has a date of birth.
}

}  // namespace
}  // namespace shellcube::fragment
