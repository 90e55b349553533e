// Compares sums of levels' terms with those of codes that are read one level at a time.
#include "query/scan/group/term_sums.h"

#include <gtest/gtest.h>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/random_facts.h"
#include "fragment/run_builder.h"
#include "query/cuboid/building.h"
#include "query/scan/pass.h"

namespace shellcube::query::scan {
namespace {

using Sums = TermSums<std::uint64_t>;
using TermSumsTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(TermSumsTest);

// Its second run is too small to store a level by entity, and its third lacks a dimension.
std::shared_ptr<const Slice> MakeSlice(testing::RandomTable& table, std::size_t entities) {
  Slice::Runs runs;
  for (const std::size_t rows : {9000 + (3 * entities), 100UZ, 3000UZ}) {
    pb::TableSchema schema = table.schema;
    fragment::Facts made = table.Make(rows, entities);
    if (runs.size() == 2) {
      schema.mutable_dimensions()->RemoveLast();
      made.dimensions.pop_back();
    }
    const std::string run = BuildRun(schema, runs.empty() ? table.layout : pb::Layout(),
                                     fragment::Concatenate(schema, {&made, 1}));
    runs.push_back(fragment::Run::Open(Bytes::Own(run)).value());
  }
  return Slice::Open(runs).value();
}

bool AreRight(Sums& sums, std::span<const Sums::Level> levels, Selection& selection) {
  std::vector<std::uint64_t> expected(selection.size());
  auto* codes = Take<std::uint32_t>(selection.size());
  for (const auto [column, terms] : levels) {
    selection.ReadCodes(*column, codes);
    for (std::size_t row = 0; row < expected.size(); ++row) expected[row] += terms[codes[row]];
  }
  std::vector<std::uint64_t> actual(selection.size());
  sums.Read(selection, actual.data());
  return actual == expected;
}

TEST_P(TermSumsTest, EqualsTheSumsOfEachLevelsTerms) {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> terms(1 << 17);
  std::ranges::generate(terms, std::ref(random));
  int by_entity = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::optional<testing::CacheLimit> room;
    if (seed % 2 == 0) room.emplace();
    testing::RandomTable table(seed);
    const auto slice = MakeSlice(table, seed < 3 ? 90'000 : 1 + table.Below(3000));
    Sums sums;
    std::vector<Sums::Level> levels;
    const auto bind = [&](Source& source) {
      levels.resize(seed < 3 ? kMostSummedLevels : table.Below(kMostSummedLevels + 1));
      for (auto& [column, own] : levels) {
        const auto& path = table.schema.dimensions(static_cast<int>(table.Below(6))).levels();
        pb::Expr expr = Node(pb::Expr::COLUMN, false);
        expr.set_value(path[static_cast<int>(table.Below(path.size()))].id());
        column = source.Find(expr);
        own = std::span(terms).subspan(table.Below(1 << 16), column->labels.size);
        by_entity += column->parts[0].level->is_by_entity ? 1 : 0;
      }
      sums.Bind(levels, true);
    };
    const auto take = [&](Selection& all) {
      std::vector<Word> mask(all.mask(), all.mask() + all.block().words);
      for (const std::size_t step = 1 + table.Below(99); Word& word : mask) {
        word &= table.Below(step) == 0 ? random() : 0;
      }
      Selection some(all.block(), mask.data());
      EXPECT_TRUE(AreRight(sums, levels, some) && AreRight(sums, levels, all)) << "seed " << seed;
      return true;
    };
    for (int pass = 0; pass < 3; ++pass) {
      ScanStats stats;
      ASSERT_TRUE(RunPass(PassPlan(pb::Cuboid()), {.slice = *slice}, std::atomic(false),
                          {.bind = bind, .take = take}, stats));
    }
  }
  EXPECT_GT(by_entity, 50);
}

}  // namespace
}  // namespace shellcube::query::scan
