#include "query/scan/accumulate/extremes.h"

#include <gtest/gtest.h>

#include <random>

#include "fragment/every_target.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

// Skewed groups, of which some have only NULLs or only poor values, and some come late.
void ExpectRowByRow(Extreme extreme, std::uint32_t all_groups, std::uint32_t highest) {
  std::mt19937 random(all_groups + highest);
  WorkVector<std::int64_t> best;
  std::vector<std::int64_t> expected;
  for (std::uint32_t turn = 1; turn <= 6; ++turn) {
    const ScratchFrame frame;
    const std::size_t rows = 5000 + (random() % 64);
    auto* ids = Take<std::uint32_t>(rows);
    auto* elements = Take<std::uint32_t>(rows);
    std::generate_n(ids, rows + 64, std::ref(random));
    std::generate_n(elements, rows + 64, std::ref(random));
    const Groups groups{.ids = ids, .rows = rows, .count = std::max(all_groups * turn / 6, 2U)};
    const Numbers read{.elements = elements, .base = -7 * std::int64_t{turn % 3}};
    expected.resize(groups.count, WorstFor(extreme));
    for (std::size_t row = 0; row < rows; ++row) {
      const std::uint32_t id = ids[row] %= 1 + (random() % groups.count);
      std::uint32_t& element = elements[row] = 1 + (elements[row] % highest);
      if (id % 5 == 1) element = (highest / 2) + (element / 8) + 1;
      if (id % 5 == 2 && random() % 50 == 0) element = highest;
      if (id % 5 == 3 || random() % 4 == 0 || (turn == 2 && row < 100)) element = 0;
      if (element == 0) continue;
      const auto [low, high] = std::ranges::minmax({expected[id], read.base + element});
      expected[id] = extreme == Extreme::kLeast ? low : high;
    }
    KeepExtremes(extreme, groups, read, best);
    ASSERT_TRUE(std::ranges::equal(best, expected)) << all_groups << " " << highest << " " << turn;
  }
}

using Extremes = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(Extremes);

TEST_P(Extremes, AreThoseOfEachRowInTurn) {
  for (const Extreme extreme : {Extreme::kLeast, Extreme::kGreatest}) {
    for (const std::uint32_t groups : {2, 33, 256, 512, 600}) {
      for (const std::uint32_t highest : {1U, 3U, 100'000U, UINT32_MAX})
        ExpectRowByRow(extreme, groups, highest);
    }
  }
}

}  // namespace
}  // namespace shellcube::query::scan
