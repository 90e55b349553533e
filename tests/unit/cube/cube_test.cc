#include <gtest/gtest.h>

#include <list>
#include <map>
#include <ranges>

#include "cube/answer.h"
#include "cube/builder.h"
#include "cube/cells.h"
#include "cube/layout.h"
#include "cube/route.h"
#include "fragment/every_target.h"
#include "query/merge/finish.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"
#include "query/slow_disk.h"

namespace shellcube::cube {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::RandomCuboids;

// A table whose batches are built in several pieces each, as a cluster builds them.
class CubedTable {
 public:
  explicit CubedTable(std::uint64_t seed, std::uint64_t expected_rows) : source(seed) {
    *table.mutable_schema() = source.schema;
    if (seed % 3 == 0) {
      pb::TableSchema::Group& group = *table.mutable_schema()->add_groups();
      for (const char* name : {"d4", "d1", "d2"}) group.add_dimensions(name);
    }
    *table.mutable_layout() = ChooseLayout(table.schema(), Make(2000), expected_rows);
    deltas.resize(table.layout().cube_fragments());
  }

  void Load(std::size_t pieces, std::size_t rows_each) {
    std::vector<std::vector<Bytes>> built(deltas.size());
    for (std::size_t i = 0; i < pieces; ++i) {
      const fragment::Facts facts = Make(rows_each);
      slices.push_back(testing::SliceOf(source, facts));
      std::ranges::copy(testing::RowsOf(facts), std::back_inserter(rows));
      for (std::size_t id = 0; Piece& piece : BuildPieces(table.layout(), facts, i + 1)) {
        built[id].push_back(Bytes::Own(std::move(piece.bytes)));
        if (i == 1) built[id] = {Bytes::Own(Merge(built[id], Form::kPiece).value().bytes)};
        ++id;
      }
    }
    for (std::uint32_t id = 0; id < deltas.size(); ++id) {
      deltas[id].push_back(Bytes::Own(Merge(built[id], Form::kDelta).value().bytes));
    }
    ListFiles(1'000'000'000, 1000);
  }

  // Loads more facts and takes them away again, in steps as a small node would.
  Status LoadAndRemove(std::size_t count) {
    const fragment::Facts facts = Make(count);
    std::vector<Piece> added = BuildPieces(table.layout(), facts);
    std::vector<Piece> removed = BuildPieces(table.layout(), facts, 1, Sign::kRemove);
    for (auto [files, add, remove] : std::views::zip(deltas, added, removed)) {
      std::vector first = {Bytes::Own(std::move(remove.bytes))};
      first = {Bytes::Own(SC_TRY(Merge(first, Form::kDelta)).bytes), files.back()};
      files.back() = Bytes::Own(std::move(add.bytes));
      if (count % 2 == 0) first = {Bytes::Own(SC_TRY(Merge(first, Form::kPiece)).bytes)};
      std::ranges::copy(first, std::back_inserter(files));
      files = {Bytes::Own(SC_TRY(Merge(files, Form::kDelta, rows.size())).bytes)};
    }
    return {};
  }

  void Compact() {
    for (auto& files : deltas) files = {Bytes::Own(Merge(files, Form::kDelta).value().bytes)};
  }

  // Only Route reads these sizes.
  void ListFiles(std::uint64_t facts, std::uint64_t cells) {
    table.clear_shards();
    for (std::uint32_t id = 0; id <= deltas.size(); ++id) {
      pb::Shard& shard = *table.add_shards();
      shard.mutable_key()->set_id(id);
      shard.mutable_key()->set_kind(id < deltas.size() ? pb::SHARD_KIND_CUBE
                                                       : pb::SHARD_KIND_SLICE);
      shard.add_files()->set_rows(id < deltas.size() ? cells : facts);
    }
  }

  [[nodiscard]] std::optional<CubeRoute> RouteOf(const pb::Cuboid& request) const {
    return Router(table).Route(query::Lower(request).value().cuboid);
  }

  [[nodiscard]] Result<testing::Canonical> Ask(const pb::Cuboid& request, CubeRoute route) const {
    const query::Lowered lowered = SC_TRY(query::Lower(request));
    std::list<testing::EvictedFile> stored;
    std::vector<std::shared_ptr<const CubeFile>> files;
    for (const Bytes& bytes : deltas[route.fragment]) {
      testing::EvictedFile& file = stored.emplace_back(bytes.view);
      files.push_back(SC_TRY(CubeFile::Open(file.bytes())));
      file.Evict();
      file.Reader()(MissingParts({&files.back(), 1}, route.group, lowered.cuboid));
    }
    const std::string sent =
        query::Encode(SC_TRY(Answer(files, route.group, rows.size(), lowered.cuboid)));
    return testing::CanonicalOf(
        SC_TRY(query::Finish(lowered, SC_TRY(query::DecodePartial(lowered.cuboid, sent)))));
  }

  testing::RandomTable source;
  pb::Table table;
  std::vector<testing::Row> rows;
  std::vector<std::shared_ptr<const query::Slice>> slices;
  std::vector<std::vector<Bytes>> deltas;  // By fragment.

 private:
  fragment::Facts Make(std::size_t count) {
    return fragment::Concatenate(table.schema(), std::array{source.Make(count, 50)});
  }
};

Expr ColumnExpr(std::uint32_t id) { return RandomCuboids::Node(Expr::COLUMN, false, {}, id); }

pb::Cuboid Totals(Aggregate::Function function, std::uint32_t column) {
  pb::Cuboid request;
  request.add_aggregates()->set_function(function);
  *request.mutable_aggregates(0)->add_args() = ColumnExpr(column);
  request.add_sets()->add_aggregates(0);
  return request;
}

class CubeKernels : public testing::EveryTarget {};
SC_RUN_ON_EVERY_TARGET(CubeKernels);

TEST_P(CubeKernels, AnswerAsTheFactsAndAScanDo) {
  std::size_t answered = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    CubedTable cubed(seed, std::uint64_t{1000} << (2 * seed));
    for (std::size_t batch = 0; batch <= seed % 3; ++batch) cubed.Load(1 + (seed % 4), 400);
    if (seed % 2 == 0) cubed.Compact();
    ASSERT_FALSE(cubed.table.layout().groups().empty());

    RandomCuboids random(seed, cubed.table.schema(), cubed.rows);
    random.functions = {Aggregate::COUNT, Aggregate::SUM, Aggregate::SUM,
                        Aggregate::MIN,   Aggregate::MAX, Aggregate::COUNT_DISTINCT,
                        Aggregate::MODE};
    for (int i = 0; i < 60; ++i) {
      const auto& groups = cubed.table.layout().groups();
      random.leaves.clear();
      for (const std::uint32_t id : ColumnsOf(AxesOf(groups[i % groups.size()]))) {
        random.leaves.push_back(ColumnExpr(id));
      }
      const pb::Cuboid request = random.Request();
      const std::optional<CubeRoute> route = cubed.RouteOf(request);
      if (!route) continue;
      const auto expected = testing::NaiveAnswer(request, cubed.rows);
      const auto actual = cubed.Ask(request, *route);
      ASSERT_EQ(actual.has_value(), expected.has_value()) << seed << request.DebugString();
      if (!expected) continue;
      ASSERT_TRUE(*actual == *expected) << seed << request.DebugString();
      ASSERT_TRUE(testing::ScanAnswer(request, cubed.slices) == *actual) << seed;
      ++answered;
    }
  }
  EXPECT_GT(answered, 350);
}

TEST(Cube, AfterFactsAreRemovedAnswersAsTheRestDoOrDeclinesALostExtreme) {
  std::map<std::string, int> outcomes;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    CubedTable cubed(seed, std::uint64_t{1000} << seed);
    cubed.Load(1, 400);
    cubed.Load(2, 200);
    if (const Status removed = cubed.LoadAndRemove(1 + (seed % 4)); !removed) {
      ASSERT_EQ(removed.error().cause, "a sum of the removed facts can't be taken away");
      continue;
    }
    if (seed % 3 == 0) cubed.Load(1, 100);
    if (seed % 6 == 0) cubed.Compact();
    RandomCuboids random(seed, cubed.table.schema(), cubed.rows);
    for (int i = 0; i < 40; ++i) {
      const bool has_extremes = i % 2 == 0;
      random.functions = {Aggregate::COUNT, Aggregate::SUM};
      if (has_extremes) random.functions = {Aggregate::MIN, Aggregate::MAX};
      const auto& groups = cubed.table.layout().groups();
      random.leaves.clear();
      for (const std::uint32_t id : ColumnsOf(AxesOf(groups[i % groups.size()]))) {
        random.leaves.push_back(ColumnExpr(id));
      }
      const pb::Cuboid request = random.Request();
      const std::optional<CubeRoute> route = cubed.RouteOf(request);
      if (!route) continue;
      const auto actual = cubed.Ask(request, *route);
      if (has_extremes && !actual && actual.error().Is(kLacking)) {
        ++outcomes["lost"];
        continue;
      }
      const auto expected = testing::NaiveAnswer(request, cubed.rows);
      ASSERT_EQ(actual.has_value(), expected.has_value()) << seed << request.DebugString();
      ASSERT_TRUE(!expected || *actual == *expected) << seed << request.DebugString();
      ++outcomes[has_extremes ? "extremes" : "sums"];
    }
  }
  for (const char* outcome : {"lost", "extremes", "sums"}) EXPECT_GT(outcomes[outcome], 20);
}

TEST(Cube, RemovingFactsFailsIfAFileIsMissing) {
  CubedTable cubed(1, 100'000);
  cubed.Load(1, 300);
  cubed.Load(1, 300);
  std::vector<Bytes>& files = cubed.deltas[0];
  EXPECT_TRUE(Merge(files, Form::kDelta, 600));
  files.pop_back();
  EXPECT_EQ(Merge(files, Form::kDelta, 600).error().sqlstate, kLacking);
}

TEST(Cube, ReadsAMeasureAsNullInFilesOlderThanIt) {
  CubedTable cubed(1, 100'000);
  const pb::ColumnSchema added = cubed.table.schema().measures(1);
  cubed.table.mutable_schema()->mutable_measures()->DeleteSubrange(1, 1);
  cubed.Load(1, 300);
  *cubed.table.mutable_schema()->add_measures() = added;
  cubed.Load(1, 300);
  for (const Aggregate::Function function : {Aggregate::COUNT, Aggregate::SUM, Aggregate::MIN}) {
    const pb::Cuboid request = Totals(function, added.id());
    EXPECT_TRUE(cubed.Ask(request, cubed.RouteOf(request).value()).value() ==
                testing::NaiveAnswer(request, cubed.rows).value());
    cubed.Compact();
  }
}

TEST(Cube, NeverAnswersWronglyFromADamagedFile) {
  CubedTable cubed(2, 1000);
  cubed.Load(1, 200);
  const pb::Cuboid request = Totals(Aggregate::SUM, cubed.table.schema().measures(0).id());
  const CubeRoute route = cubed.RouteOf(request).value();
  const testing::Canonical expected = cubed.Ask(request, route).value();
  const std::string sound(cubed.deltas[route.fragment][0].view);
  for (std::size_t at = 0; at < sound.size(); at += 1 + (at / 64)) {
    std::string damaged = sound;
    damaged[sound.size() - 1 - at] ^= 4;
    cubed.deltas[route.fragment] = {Bytes::Own(damaged)};
    const auto actual = cubed.Ask(request, route);
    ASSERT_TRUE(actual ? *actual == expected : actual.error().Is(code::kCorrupt)) << at;
    ASSERT_FALSE(CubeFile::Open(Bytes::Own(sound.substr(0, at))));
  }
  std::string damaged = sound;
  damaged[20] ^= 1;
  EXPECT_EQ(Merge(std::array{Bytes::Own(damaged)}, Form::kDelta).error_or(Error()).sqlstate,
            code::kCorrupt);
}

TEST(Cube, NoBitOfTheVersionHidesALostExtreme) {
  int lost = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    CubedTable cubed(seed, 1000);
    cubed.Load(1, 100);
    if (!cubed.LoadAndRemove(300)) continue;
    const pb::Cuboid request = Totals(Aggregate::MIN, cubed.table.schema().measures(0).id());
    const CubeRoute route = cubed.RouteOf(request).value();
    const testing::Canonical expected = testing::NaiveAnswer(request, cubed.rows).value();
    lost += cubed.Ask(request, route) ? 0 : 1;
    const std::string sound(cubed.deltas[route.fragment][0].view);
    for (int bit = 0; bit < 64; ++bit) {
      std::string damaged = sound;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
      cubed.deltas[route.fragment] = {Bytes::Own(damaged)};
      const auto actual = cubed.Ask(request, route);
      ASSERT_TRUE(!actual || *actual == expected) << seed << ", bit " << bit;
    }
  }
  EXPECT_GT(lost, 0);
}

TEST(Cube, BytesThatChangeAfterTheirFirstUseAreNotRead) {
  CubedTable cubed(2, 1000);
  cubed.Load(1, 200);
  std::string bytes(cubed.deltas[0][0].view);
  const auto file = CubeFile::Open({.view = bytes}).value();
  const std::uint32_t group = file->directory().groups(0).group();
  const CuboidReader reader = file->Read(group, {}).value();
  const Column counts = reader.State(kRowCount).value().column;
  std::ranges::fill(bytes, 1);
  EXPECT_EQ(reader.State(kRowCount).value().column.values, counts.values);
  EXPECT_EQ(file->Read(group, {}).error_or(Error()).sqlstate, code::kCorrupt);
}

TEST(Route, DeclinesWhatCellsCannotAnswerOrAScanAnswersSooner) {
  CubedTable cubed(1, 1'000'000'000);
  const std::uint32_t measure = cubed.table.schema().measures(0).id();
  const pb::Cuboid totals = Totals(Aggregate::SUM, measure);
  EXPECT_FALSE(cubed.RouteOf(totals)) << "there are no files yet";
  cubed.ListFiles(1'000'000'000, 1'000'000);
  EXPECT_TRUE(cubed.RouteOf(totals));

  EXPECT_FALSE(cubed.RouteOf(Totals(Aggregate::COUNT_DISTINCT, std::to_underlying(kEntityColumn))));
  EXPECT_FALSE(cubed.RouteOf(Totals(Aggregate::MODE, measure)));
  EXPECT_FALSE(cubed.RouteOf(Totals(Aggregate::MAX, 999))) << "a level newer than the layout";
  pb::Cuboid filtered = totals;
  *filtered.mutable_filter() = RandomCuboids::Node(Expr::IN_SET, false, {ColumnExpr(measure)});
  EXPECT_FALSE(cubed.RouteOf(filtered));

  cubed.table.mutable_layout()->mutable_groups()->DeleteSubrange(
      1, cubed.table.layout().groups_size() - 1);
  pb::CubeGroup& group = *cubed.table.mutable_layout()->mutable_groups(0);
  group.set_cells(500'000);
  group.mutable_axes(0)->set_members(0, 500'000);
  const pb::Cuboid fine = Totals(Aggregate::COUNT_DISTINCT, group.axes(0).columns(0));
  EXPECT_TRUE(cubed.RouteOf(fine));
  cubed.ListFiles(600'000, 1'000'000);
  EXPECT_FALSE(cubed.RouteOf(fine));
}

}  // namespace
}  // namespace shellcube::cube
