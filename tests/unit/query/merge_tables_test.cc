#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "query/aggregate/states.h"

namespace shellcube::query {
namespace {

using testing::ElementsAre;

// A cube's cells repeat a group once their finer levels are dropped, and alike in every file.
TEST(MergeTables, CombinesRepeatedKeysOfTablesThatAreAlike) {
  const GroupTable cells{.rows = 3,
                         .keys = {{.values = {7, 8, 7}, .nulls = {0, 0, 0}}},
                         .aggregates = {{.column = {.values = {1, 10, 100}, .nulls = {0, 0, 0}}}}};
  const GroupTable merged = MergeTables(1, std::array{StateKind::kCount}, std::array{cells, cells});
  EXPECT_THAT(merged.keys[0].values, ElementsAre(7, 8));
  EXPECT_THAT(merged.aggregates[0].column.values, ElementsAre(202, 20));
}

}  // namespace
}  // namespace shellcube::query
