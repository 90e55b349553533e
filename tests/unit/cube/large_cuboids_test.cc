// Mini-cubes that take several ranges to merge, or that are too large to keep.
#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <random>

#include "cube/answer.h"
#include "cube/builder.h"
#include "cube/learned.h"

namespace shellcube::cube {
namespace {

using query::StateKind;

constexpr StateId kSum{.column = 9, .kind = StateKind::kExact};
constexpr std::array kStates{kRowCount, StateId{.column = kSum.column}, kSum};
constexpr std::array<std::uint32_t, 3> kLevels{2, 3, 4};

// Each cell's count and sum.
using Totals = std::map<std::vector<Value>, std::pair<std::int64_t, double>>;

class LargeCuboidTest : public ::testing::Test {
 protected:
  LargeCuboidTest() {
    cuboid_.set_id(kFirstLearnedId);
    cuboid_.mutable_levels()->Assign(kLevels.begin(), kLevels.end());
    for (const StateId id : std::span(kStates).subspan(1)) cuboid_.add_states(CodeOf(id));
  }

  // A fact in each row, which it adds to `totals_`. Each level has NULL and `labels` others.
  query::GroupTable Draw(std::size_t rows, std::uint64_t labels, std::int64_t sign = 1) {
    query::GroupTable table{.rows = rows, .keys = std::vector<Column>(kLevels.size())};
    for (const StateId id : kStates) table.aggregates.push_back(query::EmptyStates(id.kind, rows));
    for (std::size_t row = 0; row < rows; ++row) {
      std::vector<Value> cell;
      for (Column& key : table.keys) {
        const std::uint64_t label = random_() % (labels + 1);
        const auto value = static_cast<std::int64_t>(has_wide_labels_ ? Mix(label) : label);
        key.push_back(cell.emplace_back(label == labels ? Value() : value));
      }
      // An infinite sum has a tail.
      const double value = row % 5000 == 0 ? std::numeric_limits<double>::infinity()
                                           : static_cast<double>(random_() % 64) / 4;
      table.aggregates[0].column.values[row] = table.aggregates[1].column.values[row] = sign;
      table.aggregates[2].column.nulls[row] = 0;
      table.aggregates[2].exact[row].Add(value);
      totals_[cell].first += sign;
      totals_[cell].second += value;
    }
    return table;
  }

  Bytes LearnedPiece(std::size_t rows, std::uint64_t labels, std::int64_t sign = 1) {
    CubeWriter writer;
    writer.StartLearned(cuboid_, kStates, sign * static_cast<std::int64_t>(rows));
    writer.AddCuboid(kLevels, Draw(rows, labels, sign));
    return Bytes::Own(std::move(writer).Finish().bytes);
  }

  Bytes GroupPiece(std::size_t rows, std::uint64_t labels) {
    CubeWriter writer(kStates, false);
    std::vector<pb::CubeAxis> axes;
    for (const std::uint32_t level : kLevels) axes.emplace_back().add_columns(level);
    writer.StartGroup(0, axes);
    writer.AddCuboid(kLevels, Draw(rows, labels));
    return Bytes::Own(std::move(writer).Finish().bytes);
  }

  Bytes Merged(const std::vector<Bytes>& pieces, BuildMemory memory = {}) {
    return Bytes::Own(MergeLearned({}, layout_, pieces, {.memory = memory}).value().bytes);
  }

  static bool Answers(const Bytes& file, std::uint32_t group, std::uint64_t facts) {
    pb::Cuboid request;
    request.add_aggregates()->set_function(pb::Aggregate::COUNT);
    request.add_sets()->add_aggregates(0);
    const auto answer = Answer(std::array{CubeFile::Open(file).value()}, group, facts, request);
    EXPECT_TRUE(answer || answer.error().Is(kLacking));
    return answer.has_value();
  }

  std::mt19937_64 random_{1};
  bool has_wide_labels_ = false;
  pb::Layout layout_;
  pb::LearnedCuboid& cuboid_ = *layout_.add_learned();
  Totals totals_;
};

TEST_F(LargeCuboidTest, RangesOfKeysGiveEachCellOnce) {
  for (const bool is_wide : {false, true}) {
    has_wide_labels_ = is_wide;
    totals_.clear();
    const BuildMemory memory(32 << 20);
    const Bytes first = Merged({LearnedPiece(50'000, 35), LearnedPiece(3, 35)}, memory);
    const auto file = CubeFile::Open(Merged({first, LearnedPiece(30'000, 36)}, memory)).value();
    const int parts = file->directory().groups(0).cuboids_size();
    EXPECT_GT(parts, 2);
    Totals found;
    for (int part = 0; part < parts; ++part) {
      const CuboidReader reader = file->Read(cuboid_.id(), kLevels, part).value();
      const query::GroupTable table = MergeCells({&reader, 1}, kLevels, kStates).value();
      ASSERT_EQ(table.rows, reader.cells());
      for (std::size_t row = 0; row < table.rows; ++row) {
        const std::vector cell = {table.keys[0][row], table.keys[1][row], table.keys[2][row]};
        ASSERT_FALSE(found.contains(cell));
        found[cell] = {table.aggregates[0].column.values[row],
                       table.aggregates[2].exact[row].Round()};
      }
    }
    EXPECT_TRUE(found == totals_);
  }
}

TEST_F(LargeCuboidTest, ACellReadsTheSameWhicheverOtherHasATail) {
  using Limits = std::numeric_limits<double>;
  for (const double odd : {Limits::quiet_NaN(), Limits::infinity(), -Limits::infinity(), 1e-300}) {
    for (std::uint32_t cells = 2; cells < 300; ++cells) {
      query::GroupTable table = Draw(cells, 9);
      query::States& sums = table.aggregates[2];
      sums.exact[0] = {};
      sums.exact[random_() % cells].Add(odd);
      CubeWriter writer;
      writer.StartLearned(cuboid_, kStates, cells);
      writer.AddCuboid(kLevels, table);
      const auto file = CubeFile::Open(Bytes::Own(std::move(writer).Finish().bytes)).value();
      const CuboidReader reader = file->Read(cuboid_.id(), kLevels, 0).value();
      for (std::uint32_t cell = 0; cell < cells; ++cell) {
        const query::States read = reader.State(kSum, std::span(&cell, 1)).value();
        ASSERT_EQ(read.column.nulls[0], 0) << odd << " among " << cells;
        ASSERT_EQ(EncodeDouble(read.exact[0].Round()), EncodeDouble(sums.exact[cell].Round()));
      }
    }
  }
}

TEST_F(LargeCuboidTest, OnlyAPendingOneIsHeldToItsEstimate) {
  const std::vector pieces = {LearnedPiece(30'000, 1000), LearnedPiece(30'000, 1000)};
  cuboid_.set_cells(10'000);
  EXPECT_TRUE(Answers(Merged(pieces), cuboid_.id(), 60'000));
  cuboid_.set_is_pending(true);
  EXPECT_FALSE(Answers(Merged(pieces), cuboid_.id(), 60'000));
  cuboid_.set_cells(20'000);
  EXPECT_TRUE(Answers(Merged(pieces), cuboid_.id(), 60'000));
}

TEST_F(LargeCuboidTest, OneThatIsGivenUpStaysSoThoughItsFactsAddUp) {
  const BuildMemory least(0);
  const Bytes added = Merged({LearnedPiece(200'000, 1000)}, least);
  const Bytes removed = Merged({LearnedPiece(200'000, 1000, -1)}, least);
  const Bytes all = Merged({LearnedPiece(500, 1000), added, removed});
  EXPECT_FALSE(Answers(all, cuboid_.id(), 500));
  EXPECT_LT(added.view.size() + all.view.size(), 200);
}

TEST_F(LargeCuboidTest, AGroupThatDoesNotFitIsGivenUp) {
  const std::vector pieces = {GroupPiece(50'000, 1000), GroupPiece(50'000, 1000)};
  EXPECT_TRUE(Answers(Bytes::Own(Merge(pieces, Form::kDelta).value().bytes), 0, 0));
  const std::vector later = {
      GroupPiece(10, 3), Bytes::Own(Merge(pieces, Form::kDelta, {}, BuildMemory(0)).value().bytes)};
  EXPECT_FALSE(Answers(Bytes::Own(Merge(later, Form::kDelta).value().bytes), 0, 0));
}

}  // namespace
}  // namespace shellcube::cube
