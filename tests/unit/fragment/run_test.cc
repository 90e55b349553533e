#include "fragment/run.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/hierarchy_codes.h"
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

TEST(RunFile, KeepsCopiesOnlyWhileThereIsRoom) {
  RandomTable table(1);
  const Facts facts = MakeJoined(table, 20000, 70);
  const std::string file = BuildRun(table.schema, table.layout, facts);
  const auto kept_after_reading = [&](std::size_t limit) {
    const testing::CacheLimit room(limit);
    const auto run = fragment::Run::Open(Bytes::Own(file)).value();
    EXPECT_TRUE(run->Segments());
    for (int pass = 0; pass < 2; ++pass) {
      EXPECT_TRUE(SortedRows(run->Decode().value()) == SortedRows(facts));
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
    const SegmentsView segments = run->Segments().value().value();
    const Column ids = segments.ids.ToColumn();
    ASSERT_TRUE(run->Decode() && run->Decode());
    for (char& byte : file) {
      byte ^= 1;
      const auto decoded = run->Decode();
      ASSERT_TRUE(decoded ? SortedRows(*decoded) == SortedRows(facts) : room == 0);
      ASSERT_EQ(segments.ids.ToColumn().values, ids.values);
      byte ^= 1;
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
    RecodeEach(views, halves, [&](std::size_t half, std::string_view chunk) {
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
