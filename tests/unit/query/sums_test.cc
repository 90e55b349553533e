// Packed totals, and the sums of doubles that are made of them.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "fragment/every_target.h"
#include "query/scan/accumulate/double_sums.h"
#include "query/scan/accumulate/totals.h"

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
    Totals totals;
    std::size_t next_total = 0;
    std::vector<ExactSum> expected(groups);
    for (int block = 0; block < 4; ++block) {
      const ScratchFrame frame;
      const std::size_t rows = 1 + (random() % 6000);
      const std::size_t odd_row = random() % (4 * rows);
      auto* ids = Take<std::uint32_t>(rows);
      auto* values = Take<std::int64_t>(rows);
      auto* present = Take<std::uint32_t>(rows);
      for (std::size_t row = 0; row < rows; ++row) {
        const double usual = std::ldexp(std::uniform_real_distribution(1.0, 2.0)(random),
                                        scale + static_cast<int>(random() % 10));
        const double value = row == odd_row      ? intruders[random() % intruders.size()]
                             : random() % 3 == 0 ? -usual
                                                 : usual;
        ids[row] = random() % groups;
        values[row] = EncodeDouble(value);
        present[row] = random() % 4;
        if (present[row] != 0) expected[ids[row]].Add(value);
      }
      const Groups of_rows{.ids = ids, .rows = rows, .count = groups};
      Addends limbs;
      sums.Cut(of_rows, {.elements = present, .values = values}, next_total, limbs);
      totals.Add(of_rows, limbs);
    }
    const WorkVector<ExactSum> found = sums.Of(totals, groups);
    for (std::size_t group = 0; group < groups; ++group) {
      ASSERT_EQ(EncodeDouble(found[group].Round()), EncodeDouble(expected[group].Round()))
          << "seed " << seed;
    }
  }
}

using TotalsTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(TotalsTest);

// With `extreme`, all are at one of the bounds, which fills a field soonest.
Numbers RandomNumbers(std::mt19937_64& random, std::size_t rows, Bounds bounds,
                      std::optional<std::int64_t> extreme) {
  auto* elements = Take<std::uint32_t>(rows);
  auto* values = Take<std::int64_t>(rows);
  const bool is_narrow = Int128{bounds.high} - bounds.low < UINT32_MAX && random() % 2 == 0;
  const bool has_nulls = !extreme && random() % 2 == 0;
  for (std::size_t row = 0; row < rows; ++row) {
    values[row] = extreme.value_or(std::uniform_int_distribution(bounds.low, bounds.high)(random));
    elements[row] = is_narrow ? values[row] - bounds.low + 1 : 1;
    if (has_nulls && random() % 3 == 0) elements[row] = 0;
  }
  if (is_narrow) return {.elements = elements, .base = bounds.low - 1, .bounds = bounds};
  return {.elements = has_nulls ? elements : nullptr, .values = values, .bounds = bounds};
}

TEST_P(TotalsTest, StayExactAsFieldsFillAndWiden) {
  for (std::uint64_t seed = 0; seed < 48; ++seed) {
    std::mt19937_64 random(seed + (1000 * GTEST_FLAG_GET(random_seed)));
    const bool is_extreme = seed % 2 == 0;
    const std::size_t most_groups = 1 + (random() % (is_extreme ? 2 : 700));
    const auto random_bounds = [&] {
      const std::int64_t high = INT64_MAX >> (random() % 63);
      return Bounds{.low = random() % 2 == 0 ? -high : 0, .high = high};
    };
    std::vector<Bounds> inputs(1 + (random() % 5));
    std::ranges::generate(inputs, random_bounds);
    Totals totals;
    std::vector expected((2 * inputs.size()) + 1, WorkVector<Int128>(most_groups));
    for (std::size_t block = 1; block <= 24; ++block) {
      const ScratchFrame frame;
      const std::size_t rows = 1 + (random() % 6000);
      const std::size_t groups = std::min(most_groups, block * block * block);
      auto* ids = Take<std::uint32_t>(rows);
      std::generate_n(ids, rows, [&] { return is_extreme ? groups - 1 : random() % groups; });
      for (const std::uint32_t id : std::span(ids, rows)) ++expected.back()[id];
      Addends addends = {{.count = expected.size() - 1}};
      for (std::size_t input = 0; input < inputs.size(); ++input) {
        Bounds& bounds = inputs[input];
        if (random() % 80 == 0) bounds = random_bounds();
        std::optional<std::int64_t> extreme;
        if (is_extreme) extreme = (seed / 2 + input) % 2 == 0 ? bounds.low : bounds.high;
        const Numbers read = RandomNumbers(random, rows, bounds, extreme);
        addends.push_back({.numbers = read, .count = 2 * input, .sum = (2 * input) + 1});
        for (std::size_t row = 0; row < rows; ++row) {
          if (read.elements != nullptr && read.elements[row] == 0) continue;
          ++expected[2 * input][ids[row]];
          expected[(2 * input) + 1][ids[row]] +=
              read.values != nullptr ? read.values[row] : read.base + read.elements[row];
        }
      }
      totals.Add({.ids = groups == 1 ? nullptr : ids, .rows = rows, .count = groups}, addends);
    }
    for (std::size_t total = 0; total < expected.size(); ++total) {
      ASSERT_TRUE(totals.Of<Int128>(total, most_groups) == expected[total])
          << "seed " << seed << ", total " << total;
    }
  }
}

}  // namespace
}  // namespace shellcube::query::scan
