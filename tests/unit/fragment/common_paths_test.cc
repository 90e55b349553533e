#include "fragment/common_paths.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "fragment/random_facts.h"
#include "fragment/rank_code.h"
#include "fragment/recode.h"

namespace shellcube::fragment {
namespace {

using testing::RowsOf;

std::string PathsOf(const Facts& sample) {
  PathCounter counter;
  counter.Add(sample);
  return counter.Finish();
}

std::vector<std::uint32_t> RowsFrom(std::uint32_t first, std::size_t count) {
  std::vector<std::uint32_t> rows(count);
  std::ranges::iota(rows, first);
  return rows;
}

// One dimension of three levels, whose members are skewed.
Facts Skewed(std::size_t rows, std::uint64_t seed, std::int64_t first_leaf = 0) {
  constexpr int kLeaves = 4096;
  Facts facts{.rows = rows};
  DimensionFacts& dimension = facts.dimensions.emplace_back();
  dimension.levels = {ColumnId{2}, ColumnId{3}, ColumnId{4}};
  dimension.paths.resize(3);
  for (int leaf = 0; leaf < kLeaves; ++leaf) {
    for (int level = 0; level < 3; ++level) {
      dimension.paths[level].push_back((first_leaf + (leaf * 1237 % kLeaves)) >> (8 - (4 * level)));
    }
  }
  for (std::mt19937_64 random(seed); dimension.members.size() < rows;) {
    const std::uint64_t bits = random() % 13;
    dimension.members.push_back(random() % (1U << bits));
  }
  return facts;
}

TEST(RankCode, EveryFormGivesBackItsRanksAndRefusesFewerBytes) {
  std::mt19937_64 random(1);
  for (std::uint32_t round = 0; round < 20 * RankCode::kForms; ++round) {
    std::vector<std::uint32_t> ranks(1 + (random() % 200));
    for (std::uint32_t& rank : ranks) {
      const std::uint64_t bits = random() % 24;
      rank = std::min<std::uint32_t>(random() % (1U << bits), kMostRank);
    }
    RankCode code;
    code.SetForm(round % RankCode::kForms);
    std::string bytes;
    code.Write(ranks, bytes);
    const std::size_t size = bytes.size();
    bytes.append(8, static_cast<char>(random()));
    std::string_view whole(bytes.data(), size);
    ASSERT_TRUE(std::ranges::equal(code.Read(ranks.size(), whole).value(), ranks));
    EXPECT_TRUE(whole.empty());
    std::string_view cut(bytes.data(), size - 1);
    EXPECT_FALSE(code.Read(ranks.size(), cut));
  }
}

TEST(CommonPaths, ChunksMadeWithAndWithoutThemJoinToTheSameFacts) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    testing::RandomTable table(seed);
    const Facts facts = Concatenate(table.schema, {{table.Make(1 + table.Below(2000), 300)}});
    const Facts sample = seed % 4 == 0 ? Concatenate(table.schema, {{table.Make(500, 300)}})
                                       : Take(facts, RowsFrom(0, 1 + table.Below(facts.rows)));
    const CommonPaths common = CommonPaths::Read(PathsOf(sample)).value();
    std::vector<std::vector<std::uint32_t>> lists(7);
    for (std::uint32_t row = 0; row < facts.rows; ++row) lists[table.Below(6)].push_back(row);
    const std::vector<std::string> ranked = EncodeEach(facts, lists, &common);
    const std::vector<std::string> listed = EncodeEach(facts, lists);

    std::vector<std::string_view> mixed;
    std::vector<std::uint32_t> order;
    for (std::size_t list = 0; list < lists.size(); ++list) {
      mixed.push_back(table.Below(3) == 0 ? listed[list] : ranked[list]);
      order.insert(order.end(), lists[list].begin(), lists[list].end());
    }
    const Facts joined = DecodeChunks(mixed, &common, 2).value();
    ASSERT_EQ(RowsOf(joined), RowsOf(Take(facts, order)));
    for (std::size_t i = 0; i < facts.dimensions.size(); ++i) {
      EXPECT_EQ(joined.dimensions[i].paths[0].size(), facts.dimensions[i].paths[0].size());
    }
  }
}

TEST(CommonPaths, AChunkIsReadOnlyWithThoseThatItWasMadeWith) {
  const CommonPaths common = CommonPaths::Read(PathsOf(Skewed(1000, 1))).value();
  const CommonPaths other = CommonPaths::Read(PathsOf(Skewed(1000, 2))).value();
  const std::string chunk = EncodeEach(Skewed(100, 3), {{RowsFrom(0, 100)}}, &common).front();
  const std::vector<std::string_view> parts = {chunk};
  EXPECT_TRUE(DecodeChunks(parts, &common));
  EXPECT_TRUE(DecodeChunks(parts, &other).error().Is(code::kCorrupt));
  EXPECT_TRUE(DecodeFacts(parts).error().Is(code::kCorrupt));
}

TEST(CommonPaths, TheyShrinkSmallChunksAndAnUnlikeSampleCostsNextToNothing) {
  const Facts facts = Skewed(20'000, 1);
  std::vector<std::vector<std::uint32_t>> lists;
  for (std::uint32_t row = 0; row < facts.rows; row += 200) lists.push_back(RowsFrom(row, 200));
  const auto bytes_with = [&](const CommonPaths* common) {
    double bytes = 0;
    for (const std::string& chunk : EncodeEach(facts, lists, common)) bytes += chunk.size();
    return bytes;
  };
  const CommonPaths alike = CommonPaths::Read(PathsOf(Skewed(100'000, 2))).value();
  const CommonPaths unlike = CommonPaths::Read(PathsOf(Skewed(100'000, 2, 1 << 20))).value();
  EXPECT_LT(bytes_with(&alike), 0.6 * bytes_with(nullptr));
  EXPECT_LT(bytes_with(&unlike), 1.03 * bytes_with(nullptr));
}

}  // namespace
}  // namespace shellcube::fragment
