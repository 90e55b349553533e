#include "fragment/row_lists.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/cache_limit.h"
#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"

namespace shellcube::fragment {
namespace {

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

TEST(RunLists, AreMadeOnceWhenTheSavingsReachTheirPriceAndGoWithTheRun) {
  const testing::CacheLimit limit;
  testing::RandomTable table(1);
  const Facts made = table.Make(2000, 200);
  const std::string file =
      BuildRun(table.schema, table.layout, Concatenate(table.schema, {&made, 1}));
  auto run = fragment::Run::Open({.view = file}).value();
  int asked = 1;
  while (!run->Lists(0, 1000)) ASSERT_LT(++asked, 1000);
  EXPECT_GE(asked, 8);
  EXPECT_EQ(run->Lists(0, 0), run->Lists(0, 0));
  EXPECT_GT(cache::HeldBytes(cache::Kind::kRowLists), 0);
  run.reset();
  EXPECT_EQ(cache::HeldBytes(), 0);
}

TEST(RunLists, AreNotMadeFromPlanesThatChangedSinceTheyWereVerified) {
  const testing::CacheLimit limit;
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
    cache::Evict(SIZE_MAX);
    EXPECT_EQ(run->Lists(0, 1 << 30), nullptr);
    EXPECT_NE(run->Lists(1, 1 << 30), nullptr);
    ++refused;
  }
  EXPECT_GT(refused, 3);
}

}  // namespace
}  // namespace shellcube::fragment
