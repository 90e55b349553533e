#include "fragment/run.h"

#include <gtest/gtest.h>

#include <cstring>
#include <numeric>
#include <ranges>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/old_run_file.h"
#include "fragment/random_facts.h"
#include "fragment/recode.h"
#include "fragment/run_builder.h"

namespace shellcube::fragment {
namespace {

using testing::RandomTable;
using testing::RowsOf;

std::vector<testing::Row> SortedRows(const Facts& facts) {
  auto rows = RowsOf(facts);
  std::ranges::sort(rows);
  return rows;
}

Facts MakeJoined(RandomTable& table, std::size_t rows, std::size_t entities) {
  const Facts facts = table.Make(rows, entities);
  return Concatenate(table.schema, {&facts, 1});
}

Result<Facts> ReadBack(std::string file) {
  return SC_TRY(Run::Open(Bytes::Own(std::move(file))))->Decode();
}

using RunTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(RunTest);

TEST_P(RunTest, DecodesToTheFactsItWasBuiltFrom) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    RandomTable table(seed + GetParam());
    const Facts facts = MakeJoined(table, 1 + table.Below(seed % 4 == 0 ? 25000 : 300),
                                   1 + table.Below(std::size_t{1} << table.Below(12)));
    const auto decoded = ReadBack(BuildRun(table.schema, table.layout, facts));
    ASSERT_TRUE(decoded) << decoded.error().Text();
    ASSERT_TRUE(SortedRows(*decoded) == SortedRows(facts)) << "seed " << seed;
  }
}

// Every column, as a scan reads it. With a `seed`, it asks for some words first.
Result<std::vector<testing::Row>> Scanned(const Run& run, std::uint64_t seed = 0) {
  return Attempt([&]() -> Result<std::vector<testing::Row>> {
    std::mt19937_64 random(seed);
    const auto elements = [&](const ColumnView& view) {
      std::vector<std::int64_t> all(run.rows());
      for (const auto& [index, fragment] : std::views::enumerate(run.fragments())) {
        BlockReader reader = view.Open(index);
        for (std::size_t row = 0; row < fragment.rows; ++row) {
          const Word word = Word{1} << (row / 64 % 64);
          const void* block = reader.Read(row / kBlockRows, seed == 0 ? word : word | random());
          std::memcpy(&all[fragment.first_row + row],
                      static_cast<const char*>(block) + (row % kBlockRows * view.width),
                      view.width);
        }
      }
      return all;
    };
    std::vector<testing::Row> rows(run.rows());
    std::vector<std::int64_t> numbers(run.rows());
    std::vector<std::size_t> fragments(run.rows());
    if (const auto places = run.Places()) numbers = elements(*places);
    const RunEntities entities = SC_TRY(run.Entities());
    std::map<std::int64_t, std::int64_t> ids;
    for (const auto [number, id] : std::views::zip(entities.numbers, entities.ids))
      ids[number] = id;
    for (const auto& [index, fragment] : std::views::enumerate(run.fragments())) {
      for (std::size_t row = 0; row < fragment.rows; ++row) {
        const std::size_t at = fragment.first_row + row;
        fragments[at] = index;
        numbers[at] +=
            (std::ranges::upper_bound(fragment.tile_ends, row) - fragment.tile_ends.begin()) * 256;
        if (!ids.empty()) rows[at][kEntityColumn] = ids.at(numbers[at]);
      }
    }
    for (const pb::RunDimension& dimension : run.directory().dimensions()) {
      for (const pb::RunLevel& stored : dimension.levels()) {
        const LevelView level = SC_TRY(run.Level(ColumnId{stored.column()})).value();
        std::vector<std::int64_t> codes(run.rows());
        if (level.is_by_entity) {
          const BlockReader reader = level.Open(0);
          for (std::size_t row = 0; row < run.rows(); ++row) {
            std::memcpy(&codes[row],
                        static_cast<const char*>(reader.whole()) + (numbers[row] * level.width),
                        level.width);
          }
        } else {
          codes = elements(level);
        }
        for (std::size_t row = 0; row < run.rows(); ++row) {
          rows[row][ColumnId{stored.column()}] = level.labels[codes[row]];
          if (row % 97 != 0) continue;
          EXPECT_TRUE(std::ranges::contains(level.MembersIn(fragments[row]), codes[row]));
        }
      }
    }
    for (const pb::RunMeasure& stored : run.directory().measures()) {
      const MeasureView measure = run.Measure(ColumnId{stored.column()}).value();
      for (const auto [row, x] : std::views::enumerate(elements(measure))) {
        Value& value = rows[row][ColumnId{stored.column()}];
        if (measure.has_nulls && x == measure.null) continue;
        value = measure.base + (measure.step * static_cast<std::uint64_t>(x));
        EXPECT_TRUE(measure.low <= value && value <= measure.high);
        if (measure.divisor != 0)
          value = EncodeDouble(static_cast<double>(*value) / measure.divisor);
      }
    }
    return rows;
  });
}

std::shared_ptr<const Run> Opened(std::string file) {
  return Run::Open(Bytes::Own(std::move(file)), std::make_shared<Codebook>()).value();
}

TEST_P(RunTest, AScanReadsWhatDecodingGives) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    RandomTable table(seed + GetParam());
    const Facts facts = MakeJoined(table, 1 + table.Below(seed % 4 == 0 ? 14000 : 1500),
                                   1 + table.Below(std::size_t{1} << table.Below(12)));
    const auto run = Opened(BuildRun(table.schema, table.layout, facts));
    ASSERT_TRUE(Scanned(*run, seed).value() == RowsOf(run->Decode().value())) << "seed " << seed;
    ASSERT_TRUE(run->Warm(run.get()));
  }
}

TEST_P(RunTest, SomeRowsDecodeAsTheyDoAmongAll) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    RandomTable table(seed + GetParam());
    const Facts facts = MakeJoined(table, 1 + table.Below(seed % 2 == 0 ? 14000 : 1500),
                                   1 + table.Below(std::size_t{1} << table.Below(14)));
    const auto run = Opened(BuildRun(table.schema, table.layout, facts));
    std::vector<std::uint32_t> some(1 + table.Below(std::size_t{1} << seed));
    for (std::uint32_t& row : some) row = table.Below(facts.rows);
    if (seed % 3 != 0) std::ranges::sort(some);
    ASSERT_TRUE(RowsOf(run->Decode(1, some).value()) == RowsOf(Take(run->Decode().value(), some)))
        << "seed " << seed;
  }
}

pb::TableSchema OneLevelAndMeasure() {
  pb::TableSchema schema;
  schema.add_dimensions()->add_levels()->set_id(10);
  schema.add_measures()->set_id(11);
  return schema;
}

// Row i has label `first` + i, and the measure's ith value, round and round.
Facts Counting(std::int64_t first, std::uint32_t rows, std::vector<Value> values = {0}) {
  Facts facts{.rows = rows,
              .dimensions = {{.levels = {ColumnId{10}}, .paths = {{}}}},
              .measures = {{.id = ColumnId{11}}}};
  for (std::uint32_t row = 0; row < rows; ++row) {
    facts.dimensions[0].paths[0].push_back(first + row);
    facts.dimensions[0].members.push_back(row);
    facts.measures[0].column.push_back(values[row % values.size()]);
  }
  return Concatenate(OneLevelAndMeasure(), {&facts, 1});
}

TEST_P(RunTest, RunsShareCodesUntilALevelHasTooManyLabels) {
  const auto codebook = std::make_shared<Codebook>();
  const auto check = [&](std::int64_t first, std::uint32_t rows, bool is_shared,
                         std::size_t width) {
    const std::string file = BuildRun(OneLevelAndMeasure(), {}, Counting(first, rows));
    const auto run = fragment::Run::Open({.view = file}, codebook).value();
    const LevelView level = run->Level(ColumnId{10}).value().value();
    EXPECT_EQ(level.codebook != nullptr, is_shared) << first;
    EXPECT_EQ(level.width, width) << first;
    EXPECT_TRUE(Scanned(*run).value() == RowsOf(run->Decode().value())) << first;
    return level.members.front();
  };
  EXPECT_EQ(check(0, 200, true, 1), 1);
  EXPECT_EQ(check(100, 70000, false, 4), 1);
  EXPECT_EQ(check(150, 200, true, 2), 151);
  EXPECT_EQ(check(20, 10, true, 1), 21);
  EXPECT_EQ(codebook->Of(ColumnId{10}).labels().size, 351);
}

TEST(RunFile, MeasuresTakeTheBitsOfTheirSteps) {
  const auto width = [](std::vector<Value> values) {
    const Facts facts = Counting(0, 100, std::move(values));
    const auto run = Opened(BuildRun(OneLevelAndMeasure(), {}, facts));
    EXPECT_EQ(RowsOf(run->Decode().value()), RowsOf(facts));
    EXPECT_EQ(Scanned(*run).value(), RowsOf(facts));
    return run->Measure(ColumnId{11}).value().width;
  };
  constexpr std::int64_t kNow = 1'700'000'000'000'000;
  EXPECT_EQ(width({kNow, kNow + 255'000'000, kNow + 7'000'000}), 1);
  EXPECT_EQ(width({kNow, kNow + 255'000'000, kNow + 7'000'000, {}}), 2);
  EXPECT_EQ(width({kNow, kNow + 255'000'000, kNow + 1}), 4);
  EXPECT_EQ(width({0, 1, UINT32_MAX, {}}), 8);
  EXPECT_EQ(width({INT64_MIN, INT64_MAX, {}}), 8);
  EXPECT_EQ(width({INT64_MIN, INT64_MAX, INT64_MAX - 1}), 8);
  EXPECT_EQ(width({INT64_MIN, INT64_MIN + 1, {}}), 1);
  EXPECT_EQ(width({INT64_MIN, -1, {}}), 1);
  EXPECT_EQ(width({Value()}), 1);
}

TEST(RunFile, RetilingKeepsTheFactsAndTakesTheSlicesNumbers) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    RandomTable table(seed);
    const Facts facts = MakeJoined(table, 1 + table.Below(12000), 700);
    Numbering numbering;
    numbering.Add(std::views::iota(0L, 300L) | std::ranges::to<std::vector>());
    const auto number = [&](auto ids) { return numbering.Add(ids); };
    const auto run =
        Opened(Retile(*Opened(BuildRun(table.schema, table.layout, facts)), number).value());
    auto rows = Scanned(*run).value();
    std::ranges::sort(rows);
    ASSERT_TRUE(rows == SortedRows(facts)) << seed;
    const RunEntities entities = run->Entities().value();
    EXPECT_EQ(entities.numbers, numbering.Add(entities.ids));
  }
}

TEST(RunFile, OneOfTheEarlierFormatHasTheFactsThatItWasBuiltFrom) {
  const auto old = Opened(testing::OldRun());
  const auto retiled = Opened(Retile(*old, {}).value());
  ASSERT_TRUE(old->is_old() && !retiled->is_old());
  for (const auto& rows : {RowsOf(old->Decode().value()), Scanned(*retiled).value()}) {
    std::uint64_t digest = 0;
    for (const testing::Row& row : rows) {
      std::uint64_t hash = 0;
      for (const auto& [id, value] : row) {
        hash = Mix(hash + std::to_underlying(id) + Mix(value.value_or(7)));
      }
      digest += hash;
    }
    EXPECT_EQ(digest, 0x3d3df429e29dcb47);  // Taken when it was written.
  }
}

TEST(Numbering, NewEntitiesFillGapsAndRunsThatDisagreeAreListed) {
  using Numbers = WorkVector<std::uint32_t>;
  const std::vector<RunEntities> runs = {{.ids = {10, 30}, .numbers = {0, 3}},
                                         {.ids = {5, 30}},
                                         {.ids = {20, 30}, .numbers = {1, 2}},
                                         {.ids = {40}, .numbers = {3}},
                                         {.ids = {10, 50}, .numbers = {0, 5}}};
  std::vector<std::size_t> misfits;
  Numbering numbering = Numbering::Of(runs, misfits);
  EXPECT_EQ(misfits, (std::vector{1UZ, 2UZ, 3UZ}));
  const std::vector<std::int64_t> ids = {5, 10, 20, 30, 35, 40, 50};
  EXPECT_EQ(numbering.Add(ids), (Numbers{1, 0, 2, 3, 6, 4, 5}));
  EXPECT_EQ(numbering.Only([](std::int64_t id) { return id >= 30; }).Add(std::span(ids).subspan(3)),
            (Numbers{0, 3, 1, 2}));
}

TEST(RunFile, KeepsCopiesOnlyWhileThereIsRoom) {
  RandomTable table(1);
  const std::string file = BuildRun(table.schema, table.layout, MakeJoined(table, 10000, 70));
  const auto expected = RowsOf(ReadBack(file).value());
  const auto kept_after_reading = [&](std::size_t limit) {
    const testing::CacheLimit room(limit);
    const auto run = Opened(file);
    for (int pass = 0; pass < 2; ++pass) EXPECT_TRUE(Scanned(*run).value() == expected);
    const ColumnId id{table.schema.dimensions(0).levels(0).id()};
    std::vector<std::string_view> missing;
    run->ListMissing(id, std::array{0U}, missing);
    if (limit == 0 || limit == SIZE_MAX) {
      EXPECT_EQ(missing.empty(), limit != 0);
    }
    return cache::HeldBytes();
  };
  const std::size_t least = kept_after_reading(0);
  const std::size_t most = kept_after_reading(SIZE_MAX);
  ASSERT_LT(least, most);
  const std::size_t some = kept_after_reading(std::midpoint(least, most));
  EXPECT_GT(some, least);
  EXPECT_LE(some, std::midpoint(least, most));
  EXPECT_EQ(cache::HeldBytes(), 0U);
}

TEST(Run, AWarmedRunTakesItsModelsPlaceInAFullCache) {
  const std::string file = BuildRun(OneLevelAndMeasure(), {}, Counting(0, 1000, {0, 255}));
  const auto is_kept_after_one_scan = [&](bool is_warmed) {
    const testing::CacheLimit room;
    const auto model = Opened(file);
    const auto other = Opened(file);
    for (int pass = 0; pass < 200; ++pass) SC_CHECK(Scanned(pass < 2 ? *other : *model));
    cache::SetLimit(cache::HeldBytes());
    const auto run = Opened(file);
    if (is_warmed) SC_CHECK(run->Warm(model.get()));
    SC_CHECK(Scanned(*run));
    std::vector<std::string_view> missing;
    for (const ColumnId column : {ColumnId{10}, ColumnId{11}})
      run->ListMissing(column, std::array{0U}, missing);
    return missing.empty();
  };
  EXPECT_TRUE(is_kept_after_one_scan(true));
  EXPECT_FALSE(is_kept_after_one_scan(false));
}

TEST(RunFile, NoBlockPassesForAnother) {
  // Two runs of the same shape, and blocks of the same size within each.
  const auto build = [](std::int64_t value) {
    return BuildRun(OneLevelAndMeasure(), {}, Counting(0, 3 * kBlockRows, {0, value, 255}));
  };
  const std::string file = build(1);
  const pb::RunStream stream = Opened(file)->MeasureOf(ColumnId{11})->stream();
  const std::size_t first = stream.offset() + 12;
  const std::size_t bytes = (stream.ends(0) - 12) / 3;
  for (const std::string& block :
       {build(2).substr(first, bytes), file.substr(first + bytes, bytes)}) {
    ASSERT_NE(block, file.substr(first, bytes));
    const auto run = Opened(std::string(file).replace(first, bytes, block));
    EXPECT_TRUE(Scanned(*run).error().Is(code::kCorrupt));
    EXPECT_FALSE(run->Warm(nullptr));
  }
}

TEST(RunFile, AFlippedBitIsNoticedOrHarmless) {
  RandomTable table(1);
  const Facts facts = MakeJoined(table, 60, 7);
  const std::string file = BuildRun(table.schema, table.layout, facts);
  std::size_t noticed = 0;
  for (std::size_t at = 0; at < file.size(); ++at) {
    std::string damaged = file;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << (at % 8)));
    const auto decoded = ReadBack(damaged);
    noticed += decoded ? 0 : 1;
    ASSERT_TRUE(decoded ? SortedRows(*decoded) == SortedRows(facts)
                        : decoded.error().Is(code::kCorrupt))
        << "byte " << at;
  }
  EXPECT_GT(noticed, file.size() / 2);
}

TEST(RunFile, EachBitOfItsVersionAndTrailerIsChecked) {
  RandomTable table(1);
  const std::string file = BuildRun(table.schema, table.layout, MakeJoined(table, 60, 7));
  for (std::size_t bit = 0; bit < 8 * 24UZ; ++bit) {
    std::string damaged = file;
    char& byte = damaged[(file.size() - 16 + (bit / 8)) % file.size()];
    byte = static_cast<char>(byte ^ (1 << (bit % 8)));
    EXPECT_FALSE(fragment::Run::Open(Bytes::Own(damaged))) << bit;
  }
}

TEST(RunFile, BytesThatChangeAfterTheirFirstUseAreNotRead) {
  RandomTable table(1);
  const Facts facts = MakeJoined(table, 60, 7);
  std::string file = BuildRun(table.schema, table.layout, facts);
  for (const std::size_t room : {0UZ, 1UZ << 30}) {
    const testing::CacheLimit limit(room);
    const auto run = fragment::Run::Open({.view = file}).value();
    const auto expected = RowsOf(run->Decode().value());
    ASSERT_TRUE(Scanned(*run) && Scanned(*run));
    for (std::size_t at = 0; at < run->bytes(); at += 3) {
      file[at] ^= 1;
      const auto rows = Scanned(*run);
      // The list of entities is read each time.
      ASSERT_TRUE(rows ? *rows == expected : room == 0 || !run->Entities());
      file[at] ^= 1;
    }
  }
}

TEST(Facts, EachBitOfAChunkIsChecked) {
  RandomTable table(1);
  const std::string chunk = Encode(MakeJoined(table, 10, 3));
  for (std::size_t bit = 0; bit < 8 * chunk.size(); ++bit) {
    std::string damaged = chunk;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_FALSE(DecodeFacts(damaged)) << bit;
  }
}

TEST(Run, ThreadsChangeNoByteAndFactsAreLeftInItsOrder) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    RandomTable table(seed);
    Facts facts = MakeJoined(table, 1 + table.Below(30000), 300);
    const std::string file = BuildRun(table.schema, table.layout, facts);
    ASSERT_TRUE(SortAndBuildRun(table.schema, table.layout, facts, 4) == file);
    ASSERT_TRUE(RowsOf(fragment::Run::Open(Bytes::Own(file)).value()->Decode(3).value()) ==
                RowsOf(facts));
  }
}

TEST(HierarchyCodes, AMillionUnevenLeavesWasteAtMostTwoBits) {
  std::vector<Column> paths(3);
  for (std::int64_t leaf = 0; leaf < 1000000; ++leaf) {
    paths[0].push_back(std::bit_width(static_cast<std::uint64_t>(leaf)));
    paths[1].push_back(static_cast<std::int64_t>(std::sqrt(leaf)));
    paths[2].push_back(leaf);
  }
  const HierarchyCodes codes = AssignCodes(paths);
  EXPECT_LE(codes.bits(), 22U);
  EXPECT_LE(codes.levels[0].bits, 7U);
  EXPECT_EQ(std::ranges::adjacent_find(codes.codes, std::greater_equal()), codes.codes.end());
}

TEST(Facts, SlicesPartitionTheRowsAndSurviveEncoding) {
  const std::vector slices = {SliceId{2}, SliceId{6}, SliceId{14}, SliceId{15}};
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    RandomTable table(seed);
    const Facts facts = MakeJoined(table, 1 + table.Below(2000), 300);
    const auto lists = RowsBySlice(facts, slices, seed);
    std::vector<Facts> parts;
    const std::vector<std::string> chunks = EncodeEach(facts, lists);
    for (const std::string& encoded : chunks) {
      const std::size_t slice = parts.size();
      parts.push_back(DecodeFacts(encoded).value());
      ASSERT_EQ(RowsOf(parts.back()), RowsOf(Take(facts, lists[slice])));
      ASSERT_EQ(RowsOf(parts.back()), RowsOf(Take(Facts(facts), lists[slice])));
      for (const std::int64_t id : parts.back().entities)
        ASSERT_TRUE(SliceHolds(slices[slice], id));
      ASSERT_FALSE(DecodeFacts(encoded.substr(0, encoded.size() - 1)));
    }
    ASSERT_TRUE(SortedRows(Concatenate(table.schema, parts)) == SortedRows(facts));
    const std::vector<std::string_view> views(chunks.begin(), chunks.end());
    ASSERT_EQ(RowsOf(DecodeFacts(views, 3).value()), RowsOf(Concatenate(table.schema, parts)));

    const Facts joined = DecodeFacts(views).value();
    ASSERT_EQ(DecodeEntities(views).value().entities, joined.entities);
    const auto halves = RowsBySlice(joined, std::vector{SliceId{3}, SliceId{2}}, seed);
    std::vector<std::string> recoded(halves.size());
    RecodeEach(views, halves, nullptr, [&](std::size_t half, std::string_view chunk) {
      recoded[half] = chunk;
      return Status();
    }).value();
    ASSERT_TRUE(recoded == EncodeEach(joined, halves));
  }
}

TEST(Facts, ColumnsAddedLaterAreNullInEarlierRows) {
  RandomTable table(3);
  const Facts facts = MakeJoined(table, 50, 5);
  auto expected = RowsOf(facts);
  table.schema.mutable_dimensions(0)->add_levels()->set_id(100);
  table.schema.add_dimensions()->add_levels()->set_id(101);
  table.schema.add_measures()->set_id(102);
  for (auto& row : expected) {
    for (const std::uint32_t id : {100, 101, 102}) row[ColumnId{id}] = Value();
  }
  EXPECT_EQ(RowsOf(Concatenate(table.schema, {&facts, 1})), expected);
  EXPECT_EQ(RowsOf(ConcatenateAndFree(table.schema, {facts}, 2)), expected);
}

}  // namespace
}  // namespace shellcube::fragment
