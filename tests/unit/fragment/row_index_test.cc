#include "fragment/row_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "fragment/stored_column.h"

namespace shellcube::fragment {
namespace {

std::shared_ptr<const Run> RandomRun(testing::RandomTable& table) {
  const Facts made = table.Make(1 + table.Below(12000), 300, 0);
  const Facts facts = Concatenate(table.schema, {&made, 1});
  return Run::Open(Bytes::Own(BuildRun(table.schema, table.layout, facts))).value();
}

std::vector<LevelView> LevelsOfRows(const Run& run) {
  std::vector<LevelView> levels;
  for (const pb::RunDimension& dimension : run.directory().dimensions()) {
    if (dimension.is_by_entity()) continue;
    for (const pb::RunLevel& level : dimension.levels()) {
      levels.push_back(*run.Level(ColumnId{level.column()}).value());
    }
  }
  return levels;
}

using RowIndexTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(RowIndexTest);

TEST_P(RowIndexTest, MarksJustTheRowsThatHaveTheCodes) {
  int of_both_kinds = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    testing::RandomTable table(seed + (100 * GTEST_FLAG_GET(random_seed)));
    const auto run = RandomRun(table);
    for (const LevelView& level : LevelsOfRows(*run)) {
      std::vector<std::uint32_t> wanted;
      // The last two are as if another run had added them.
      for (std::uint32_t code = 0; code < level.labels.size + 2; ++code) {
        if (table.Below(2) == 0) wanted.push_back(code);
      }
      std::vector<std::uint32_t> codes(run->rows());
      level.stored->ReadAll(codes.data());
      std::vector<Word> expected;
      for (const Fragment& fragment : run->fragments()) {
        for (std::size_t row = 0; row < fragment.rows; ++row) {
          if (row % 64 == 0) expected.push_back(0);
          const bool passes = std::ranges::binary_search(wanted, codes[fragment.first_row + row]);
          expected.back() |= Word{passes} << (row % 64);
        }
      }

      const RowIndex index(level, run->fragments());
      std::vector<Word> marked(expected.size());
      index.Mark(wanted, marked.data());
      ASSERT_EQ(marked, expected) << "seed " << seed;
      const RowIndex::Extent extent = index.Measure(wanted);
      ASSERT_EQ(extent.rows, CountBits(expected.data(), expected.size())) << "seed " << seed;
      of_both_kinds += extent.bitmaps != 0 && extent.listed_rows != 0 ? 1 : 0;
    }
  }
  EXPECT_GT(of_both_kinds, 0);
}

TEST(RowIndexes, MakeOneOnlyWhenItIsEarnedFitsAndMayBeRead) {
  int levels = 0;
  for (std::uint64_t seed = 0; levels == 0; ++seed) {
    testing::RandomTable table(seed);
    const auto run = RandomRun(table);
    for (const LevelView& level : LevelsOfRows(*run)) {
      RowIndexes indexes;
      const auto get = [&](double saving_ns, bool may_read) {
        return indexes.Get(ColumnId{2}, level, run->fragments(), saving_ns,
                           [=] { return may_read; });
      };
      const testing::CacheLimit room;
      EXPECT_EQ(get(0.5, true), nullptr);
      EXPECT_EQ(get(1e9, false), nullptr);
      const auto made = get(1, true);
      EXPECT_NE(made, nullptr);
      EXPECT_EQ(get(1, false), made);
      cache::SetLimit(0);
      EXPECT_EQ(get(1e9, true), nullptr);
      ++levels;
    }
  }
}

}  // namespace
}  // namespace shellcube::fragment
