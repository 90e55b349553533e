// Each borrowed slice has a codebook of its own, which may stand where the last one's did.
#include <gtest/gtest.h>

#include "query/cuboid/building.h"
#include "query/cuboid/screen.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;

constexpr ColumnId kLevel{2};
constexpr std::int64_t kLabels = 10;

Expr Level() {
  Expr level = Node(Expr::COLUMN, false);
  level.set_value(std::to_underlying(kLevel));
  return level;
}

// It has ten rows for each of the labels from `first` on.
Bytes RunFrom(std::int64_t first) {
  pb::TableSchema schema;
  schema.add_dimensions()->add_levels()->set_id(std::to_underlying(kLevel));
  fragment::Facts facts{.rows = 10 * kLabels};
  auto& level = facts.dimensions.emplace_back(std::vector{kLevel}, std::vector<Column>(1));
  for (std::int64_t i = 0; i < kLabels; ++i) level.paths[0].push_back(first + i);
  for (std::size_t row = 0; row < facts.rows; ++row) level.members.push_back(row % kLabels);
  return Bytes::Own(BuildRun(schema, {}, facts));
}

// Scans a slice of the labels 0 to 9, and one of 5 to 14.
Partial ScanBoth(const pb::Cuboid& cuboid, bool renews_codebook) {
  Scanner scanner(PlanScan(cuboid).value(), 1 << 30);
  const auto codebook = std::make_shared<fragment::Codebook>();
  for (const std::int64_t first : {0, 5}) {
    if (renews_codebook) {
      fragment::LevelCodebook* place = &codebook->Of(kLevel);
      std::destroy_at(place);
      std::construct_at(place);
    }
    const auto slice = Slice::Open({fragment::Run::Open(RunFrom(first), codebook).value()}).value();
    SC_CHECK(scanner.Scan(*slice, std::atomic(false)));
  }
  return std::move(scanner).Finish();
}

AnswerTable Counted(pb::Cuboid request) {
  request.add_aggregates()->set_function(Aggregate::COUNT);
  pb::GroupingSet& set = *request.add_sets();
  set.add_aggregates(0);
  if (!request.keys().empty()) set.add_keys(0);
  const Lowered lowered = Lower(request).value();
  return Finish(lowered, ScanBoth(lowered.cuboid, /*renews_codebook=*/true)).value().tables[0];
}

TEST(CodebookInAnothersPlace, IsNotFilteredByItsCodes) {
  pb::Cuboid request;
  *request.mutable_filter() = IsWithin(Level(), 2, 6);
  EXPECT_EQ(Counted(request).aggregates[0].column.values[0], 70);
}

TEST(CodebookInAnothersPlace, IsNotGroupedByItsCodes) {
  pb::Cuboid request;
  *request.add_keys() = Level();
  EXPECT_EQ(Counted(request).rows, 15);
}

// The second slice's codebook either is another, or has grown.
TEST(CodebookInAnothersPlace, IsNotLookedUpByItsCodes) {
  const Expr level = Level();
  pb::Cuboid request;
  Aggregate& sum = *request.add_aggregates();
  sum.set_function(Aggregate::SUM);
  Expr& square = *sum.add_args() = Node(Expr::LOOKUP, false, {&level});
  for (std::int64_t label = 0; label < 15; ++label) square.mutable_map()->add_to(label * label);
  request.add_sets()->add_aggregates(0);
  for (const bool renews_codebook : {false, true}) {
    const Int128 total = ScanBoth(request, renews_codebook).tables[0].aggregates[0].sums[0];
    EXPECT_EQ(static_cast<std::int64_t>(total), 10 * (285 + 985));
  }
}

TEST(CodebookInAnothersPlace, IsNotHashedByItsCodes) {
  const Expr level = Level();
  pb::Cuboid census;
  *census.mutable_screen() =
      MakeScreen(std::array{ScreenKey{.expr = &level, .values = 15}}, {}, 13);
  for (int set = 0; set <= kRestSet; ++set) census.add_sets();
  census.add_aggregates()->set_function(Aggregate::BUCKET_ROWS);
  census.mutable_sets(kRestSet)->add_aggregates(0);
  const auto buckets = [&](bool renews_codebook) {
    ValueBag bag = ScanBoth(census, renews_codebook).tables[kRestSet].aggregates[0].bags[0];
    bag.Sort();
    return std::pair(bag.values, bag.counts);
  };
  EXPECT_EQ(buckets(true), buckets(false));
}

}  // namespace
}  // namespace shellcube::query
