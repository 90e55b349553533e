#include "fragment/splitter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <utility>

namespace shellcube::fragment {
namespace {

// How many rows are in the fragments that have the last month, for each that is of that month.
double RowsReadForTheLastMonth(std::uint32_t years) {
  constexpr std::uint32_t kRows = 240'000;
  constexpr std::uint32_t kRegions = 20;
  std::vector<Column> calendar(2);
  for (std::uint32_t month = 0; month < 12 * years; ++month) {
    calendar[0].push_back(month / 12);
    calendar[1].push_back(month);
  }
  std::vector<Column> geography(1);
  for (std::uint32_t region = 0; region < kRegions; ++region) geography[0].push_back(region);
  std::mt19937 random(1);
  std::vector<std::uint32_t> months(kRows);
  std::vector<std::uint32_t> regions(kRows);
  std::ranges::generate(months, [&] { return random() % 12 + (random() % years * 12); });
  std::ranges::generate(regions, [&] { return random() % kRegions; });

  const std::array codes = {AssignCodes(calendar), AssignCodes(geography)};
  const std::array dimensions = {SplitDimension{.codes = &codes.front(), .members = months},
                                 SplitDimension{.codes = &codes.back(), .members = regions}};
  std::vector<std::uint32_t> rows(kRows);
  std::ranges::iota(rows, 0U);
  const std::uint32_t last = (12 * years) - 1;
  double read = 0;
  for (std::uint32_t begin = 0; const std::uint32_t end : SplitRows(dimensions, 10'000, rows)) {
    const auto own = std::span(rows).first(end).subspan(std::exchange(begin, end));
    if (std::ranges::any_of(own, [&](auto row) { return months[row] == last; })) {
      read += static_cast<double>(own.size());
    }
  }
  return read / static_cast<double>(std::ranges::count(months, last));
}

TEST(Splitter, AYearIsCutByMonthFirstOnlyIfItHasMostRows) {
  EXPECT_EQ(RowsReadForTheLastMonth(1), 1);
  EXPECT_GT(RowsReadForTheLastMonth(3), 10);
}

}  // namespace
}  // namespace shellcube::fragment
