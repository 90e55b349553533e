#include "cube/layout.h"

#include <gmock/gmock.h>

#include <format>
#include <random>

#include "cube/builder.h"
#include "cube/cells.h"
#include "fragment/run_builder.h"
#include "schema/schema.h"

namespace shellcube::cube {
namespace {

using ::testing::ElementsAre;

// `ward` follows `site`, `rare` is mostly NULL, and the calendar comes last.
pb::TableSchema Schema(std::string_view overrides = "") {
  return schema::ParseSchema(std::format(R"(
      table = "t"
      measures = ["cost integer", "weight double precision"]
      {}
      [dimensions]
      rare = ["rare_kind text", "rare text"]
      place = ["region text", "site text"]
      ward = ["wing text", "ward text"]
      drug = ["class text", "drug text"]
      code = ["chapter text", "code text"]
      time = ["year integer", "day date"])",
                                         overrides),
                             "test")
      .value();
}

fragment::Facts MakeFacts(const pb::TableSchema& schema, std::size_t rows) {
  constexpr std::array<std::uint32_t, 6> kLeaves = {500, 600, 600, 3000, 200'000, 3650};
  std::mt19937_64 random(1);
  fragment::Facts facts{.rows = rows};
  for (int i = 0; i < schema.dimensions_size(); ++i) {
    fragment::DimensionFacts dimension{.paths = std::vector<Column>(2)};
    for (const auto& level : schema.dimensions(i).levels())
      dimension.levels.emplace_back(ColumnId{level.id()});
    for (std::uint32_t leaf = 0; leaf <= kLeaves[i]; ++leaf) {
      dimension.paths[0].push_back(leaf < kLeaves[i] ? Value(leaf * 10 / kLeaves[i]) : Value());
      dimension.paths[1].push_back(leaf < kLeaves[i] ? Value(leaf) : Value());
    }
    for (std::size_t row = 0; row < rows; ++row) {
      dimension.members.push_back(i == 0 && random() % 20 != 0 ? kLeaves[i]
                                                               : random() % kLeaves[i]);
    }
    if (i == 2) dimension.members = facts.dimensions[1].members;
    facts.dimensions.push_back(std::move(dimension));
  }
  for (const bool is_double : {false, true}) {
    auto& measure =
        facts.measures.emplace_back(ColumnId{schema.measures(is_double).id()}, is_double);
    for (std::size_t row = 0; row < rows; ++row) {
      const auto value = static_cast<std::int64_t>(random() % 100'000);
      measure.column.push_back(is_double ? EncodeDouble(std::sqrt(value)) : value);
    }
  }
  return fragment::Concatenate(schema, {&facts, 1});
}

TEST(ChooseLayout, FragmentsByTheCalendarAndByFullIndependentDimensions) {
  const pb::TableSchema schema = Schema();
  EXPECT_THAT(ChooseLayout(schema, MakeFacts(schema, 5000), 1'000'000).fragment_by(),
              ElementsAre("time", "place", "drug"));
}

TEST(ChooseLayout, KeepsCubesWithinAQuarterOfTheFacts) {
  const pb::TableSchema schema = Schema();
  for (const std::size_t rows : {20'000, 400'000}) {
    const fragment::Facts facts = MakeFacts(schema, rows);
    const pb::Layout layout = ChooseLayout(schema, facts, rows);
    std::size_t bytes = 0;
    for (Piece& piece : BuildPieces(layout, facts)) {
      bytes +=
          Merge(std::array{Bytes::Own(std::move(piece.bytes))}, Form::kDelta).value().bytes.size();
    }
    EXPECT_GT(layout.groups_size(), 3);
    EXPECT_LT(4 * bytes, fragment::BuildRun(schema, layout, facts).size()) << rows;
  }
}

TEST(ChooseLayout, FollowsTheSchemasOverrides) {
  const pb::TableSchema schema = Schema(R"(
      fragment_by = ["drug"]
      groups = [["ward", "place"]])");
  const pb::Layout layout = ChooseLayout(schema, MakeFacts(schema, 5000), 100'000'000);
  EXPECT_THAT(layout.fragment_by(), ElementsAre("drug"));
  EXPECT_THAT(layout.groups(0).dimensions(), ElementsAre("ward", "place"));
  EXPECT_THAT(layout.groups(0).split_columns(), ElementsAre(schema.dimensions(3).levels(0).id()));
  EXPECT_EQ(ColumnsOf(layout.groups(0).axes()).size(), 4);
  for (int i = 1; i < layout.groups_size(); ++i) {
    EXPECT_FALSE(std::ranges::contains(layout.groups(i).dimensions(), "ward"));
  }
}

TEST(ChooseLayout, GivesCubesToOneRowButNotToNone) {
  const pb::TableSchema schema = Schema();
  EXPECT_EQ(ChooseLayout(schema, MakeFacts(schema, 0), 0).cube_fragments(), 0);
  EXPECT_EQ(ChooseLayout(schema, MakeFacts(schema, 1), 1).cube_fragments(), 1);
}

}  // namespace
}  // namespace shellcube::cube
