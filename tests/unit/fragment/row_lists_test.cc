#include "fragment/row_lists.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"

namespace shellcube::fragment {
namespace {

using std::chrono::minutes;

TEST(RowLists, GiveTheRowsOfAnyRangeButForTheOmittedCode) {
  std::mt19937 random(1);
  for (std::uint32_t bits = 0; bits < 10; ++bits) {
    const auto any_code = [&] { return static_cast<std::uint32_t>(random() % (1U << bits)); };
    std::vector<std::uint32_t> codes(random() % 2000);
    std::ranges::generate(codes, any_code);
    const auto omitted = bits % 2 == 0 ? std::optional(any_code()) : std::nullopt;
    const RowLists lists(codes, bits, omitted);
    for (int i = 0; i < 20; ++i) {
      const auto [low, high] = std::minmax({any_code(), any_code()});
      std::vector<std::uint32_t> expected;
      for (std::uint32_t row = 0; row < codes.size(); ++row) {
        if (low <= codes[row] && codes[row] <= high && codes[row] != omitted)
          expected.push_back(row);
      }
      const auto found = lists.Of({.low = low, .high = high});
      EXPECT_TRUE(std::ranges::is_permutation(found, expected));
    }
  }
}

class Keeping : public ::testing::Test {
 protected:
  Keeping() { KeptLists::SetLimit(100); }
  ~Keeping() override { KeptLists::SetLimit(SIZE_MAX); }

  static bool Keep(KeptLists& kept, std::size_t bytes) {
    if (!kept.Reserve(1, 1, bytes)) return false;
    kept.Put(std::make_shared<RowLists>(std::span<const std::uint32_t>(), 0, std::nullopt));
    return true;
  }
};

TEST_F(Keeping, ListsAreMadeOnceWhenTheSavingsReachTheirPrice) {
  KeptLists kept;
  EXPECT_FALSE(kept.Reserve(6, 10, 1));
  EXPECT_TRUE(kept.Reserve(6, 10, 1));
  EXPECT_FALSE(kept.Reserve(60, 10, 1));
}

TEST_F(Keeping, ListsInUseKeepTheirPlaceUntilTheLimitFalls) {
  KeptLists older;
  KeptLists newer;
  KeptLists late;
  ASSERT_TRUE(Keep(older, 50) && Keep(newer, 50));
  EXPECT_FALSE(Keep(late, 1));
  KeptLists::SetLimit(60);
  EXPECT_EQ(older.Get(), nullptr);
  EXPECT_NE(newer.Get(), nullptr);
  EXPECT_TRUE(Keep(late, 10));
}

TEST_F(Keeping, ListsGoWithTheirRunOrAfterLongDisuse) {
  KeptLists lasting;
  ASSERT_TRUE(Keep(lasting, 30));
  {
    KeptLists passing;
    ASSERT_TRUE(Keep(passing, 20));
  }
  KeptLists::SetLimit(100, KeptLists::Clock::now() + minutes(5));
  EXPECT_EQ(KeptLists::total_bytes(), 30U);
  KeptLists::SetLimit(100, KeptLists::Clock::now() + minutes(60));
  EXPECT_EQ(KeptLists::total_bytes(), 0U);
}

TEST(RunLists, AreNotMadeFromPlanesThatChangedSinceTheyWereVerified) {
  int refused = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    testing::RandomTable table(seed);
    const Facts made = table.Make(2000, 200);
    const auto file = std::make_shared<std::string>(
        BuildRun(table.schema, table.layout, Concatenate(table.schema, {&made, 1})));
    const auto run = fragment::Run::Open({.view = *file, .owner = file}).value();
    ASSERT_TRUE(run->Decode());
    const auto planes = static_cast<int>(run->directory().dimensions(0).levels(0).planes());
    if (run->directory().section_bytes(planes) == 0) continue;
    (*file)[run->directory().section_offsets(planes)] ^= 1;
    EXPECT_EQ(run->Lists(0, 1 << 30), nullptr);
    EXPECT_NE(run->Lists(1, 1 << 30), nullptr);
    ++refused;
  }
  EXPECT_GT(refused, 3);
}

}  // namespace
}  // namespace shellcube::fragment
