// Sums of doubles, over blocks that take the quick way and blocks that can't.
#include "query/scan/accumulate/sums.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "fragment/every_target.h"

namespace shellcube::query::scan {
namespace {

using DoubleSumsTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(DoubleSumsTest);

TEST_P(DoubleSumsTest, EqualExactSumsWhateverIntrudes) {
  const std::array intruders = {0.0,    -0.0,  0x1p22,   -0x1p66,  0x1p-70,
                                5e-324, 1e308, HUGE_VAL, 1.0 * NAN};
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    std::mt19937_64 random(seed + (1000 * GTEST_FLAG_GET(random_seed)));
    const std::size_t groups = 1 + (random() % (seed % 2 == 0 ? 8 : 300));
    const int scale = seed % 3 == 0 ? static_cast<int>(random() % 2000) - 1000 : 12;
    DoubleSums sums;
    CountedSums counts;
    std::vector<ExactSum> expected(groups);
    std::vector<std::int64_t> expected_counts(groups);
    for (int block = 0; block < 4; ++block) {
      const ScratchFrame frame;
      const std::size_t rows = 1 + (random() % 6000);
      const std::size_t odd_row = random() % (4 * rows);
      auto* ids = Take<std::uint32_t>(rows);
      auto* values = Take<std::int64_t>(rows);
      for (std::size_t row = 0; row < rows; ++row) {
        const double usual = std::ldexp(std::uniform_real_distribution(1.0, 2.0)(random),
                                        scale + static_cast<int>(random() % 10));
        const double value = row == odd_row      ? intruders[random() % intruders.size()]
                             : random() % 3 == 0 ? -usual
                                                 : usual;
        ids[row] = random() % groups;
        values[row] = EncodeDouble(value);
        expected[ids[row]].Add(value);
        ++expected_counts[ids[row]];
      }
      sums.Add({.ids = ids, .rows = rows, .count = groups}, values, counts);
    }
    for (std::size_t group = 0; group < groups; ++group) {
      ASSERT_EQ(EncodeDouble(sums.Of(group).Round()), EncodeDouble(expected[group].Round()))
          << "seed " << seed;
      ASSERT_EQ(counts.CountOf(group), expected_counts[group]) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace shellcube::query::scan
