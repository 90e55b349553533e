#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>
#include <set>

#include "fragment/every_target.h"
#include "query/expression/bins.h"
#include "query/scan/accumulate/collector.h"
#include "query/scan/accumulate/moments.h"
#include "query/scan/accumulate/sieve.h"

namespace shellcube::query::scan {
namespace {

// Blocks of rows in ever more groups, whose values change their range now and then.
class Blocks {
 public:
  Blocks(std::uint64_t seed, bool are_doubles) : random_(seed), are_doubles_(are_doubles) {
    most_groups_ = std::array{1, 3, 20, 100, 700}[Below(5)];
    for (int& kind : kinds_) kind = static_cast<int>(Below(4));
  }

  // Requires: a scratch frame.
  Groups NextGroups() {
    count = std::min(most_groups_, count + 1 + Below(most_groups_));
    const std::size_t rows = 1 + Below(Below(3) == 0 ? 100 : 6000);
    ids = Take<std::uint32_t>(rows);
    std::generate_n(ids, rows, [&] { return Below(1 + Below(count)); });
    return {.ids = count == 1 ? nullptr : ids, .rows = rows, .count = count};
  }

  std::span<std::int64_t> NextValues(std::size_t rows, int variable) {
    if (Below(12) == 0) kinds_[variable] = static_cast<int>(Below(6));
    const std::span values(Take<std::int64_t>(rows), rows);
    std::ranges::generate(values, [&, kind = kinds_[variable]] {
      return are_doubles_ ? EncodeDouble(Double(kind)) : Integer(kind);
    });
    return values;
  }

  std::size_t Below(std::size_t limit) { return random_() % limit; }

  std::size_t count = 0;
  std::uint32_t* ids = nullptr;

 private:
  std::int64_t Integer(int kind) {
    const auto any = static_cast<std::int64_t>(random_());
    if (kind == 3) return Below(4) == 0 ? any >> 40 : 7;
    return any >> std::array{58, 38, 20, 0, 11, 0}[kind];
  }

  double Double(int kind) {
    const double bell = std::normal_distribution()(random_);
    const auto scaled = [&](int most) { return std::ldexp(bell, static_cast<int>(Below(most))); };
    return std::array{std::round(bell * 100) / 10, bell,       std::round(bell * 3), scaled(40),
                      scaled(300) * 1e-310,        scaled(400)}[kind];
  }

  std::mt19937_64 random_;
  bool are_doubles_;
  std::size_t most_groups_ = 1;
  std::array<int, 2> kinds_{};
};

class Statistics : public testing::EveryTarget {};
SC_RUN_ON_EVERY_TARGET(Statistics);

TEST_P(Statistics, MomentsAreExact) {
  using enum Moment::Factor;
  const std::vector<Moment> moments{{kOne, kOne}, {kX, kOne}, {kX, kX},
                                    {kY, kOne},   {kX, kY},   {kY, kY}};
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    const bool are_doubles = seed % 2 == 0;
    Blocks blocks(seed, are_doubles);
    MomentSums sums(moments, are_doubles);
    std::vector<std::array<ExactSum, 6>> expected;
    for (int block = 0; block < 10; ++block) {
      const ScratchFrame frame;
      const Groups groups = blocks.NextGroups();
      const std::array values{blocks.NextValues(groups.rows, 0), blocks.NextValues(groups.rows, 1)};
      sums.Add(groups, values[0].data(), values[1].data());
      expected.resize(groups.count);
      for (std::size_t row = 0; row < groups.rows; ++row) {
        const std::array of{values[0][row], values[1][row], are_doubles ? EncodeDouble(1) : 1};
        for (auto [sum, moment] : std::views::zip(expected[blocks.ids[row]], moments)) {
          // Negated, so that the difference can be had by adding.
          are_doubles ? sum.AddProduct(-DecodeDouble(of[moment.a]), DecodeDouble(of[moment.b]))
                      : sum.AddScaled(-Int128{of[moment.a]} * of[moment.b], 0);
        }
      }
    }
    sums.Finish();
    for (std::size_t group = 0; group < expected.size(); ++group) {
      for (auto [difference, moment] : std::views::zip(expected[group], moments)) {
        difference.Add(sums.Of(moment, group));
        ASSERT_EQ(difference.Round(), 0) << seed << " " << int{moment.a} << int{moment.b};
      }
    }
  }
}

// Checks the bag, as it is after a trip over the network, against all of its group's values.
void ExpectHolds(const ValueBag& sent, std::vector<std::int64_t> all) {
  Packer packer;
  PackBags({&sent, 1}, packer);
  const std::string bytes = std::move(packer).Finish();
  Unpacker unpacker(bytes);
  ValueBag bag = UnpackBags(1, unpacker).at(0);
  ASSERT_TRUE(unpacker.finished());
  ASSERT_EQ(bag.total(), std::ssize(all));
  bag.Sort();
  std::ranges::sort(all);
  for (const ValueBag::Gap& gap : bag.gaps) {
    const auto first = std::ranges::lower_bound(all, gap.low);
    const auto end = std::ranges::upper_bound(all, gap.high);
    ASSERT_EQ(gap.count, end - first);
    ASSERT_EQ(bag.AtRank(first - all.begin()), gap.low == gap.high ? Value(gap.low) : Value());
    ASSERT_TRUE(end == all.end() || bag.AtRank(end - all.begin()).value_or(*end) == *end);
  }
  std::erase_if(all, [&](std::int64_t value) {
    return std::ranges::any_of(bag.gaps,
                               [&](auto& gap) { return gap.low <= value && value <= gap.high; });
  });
  std::vector<std::int64_t> held;
  for (const auto [value, count] : std::views::zip(bag.values, bag.counts)) {
    held.insert(held.end(), count, value);
  }
  ASSERT_TRUE(held == all);
}

TEST_P(Statistics, BagsHoldEveryValueInWhicheverPart) {
  std::array<std::size_t, 4> with_part{};
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Blocks blocks(seed, false);
    std::vector<ValueCollector> collectors(2);
    std::vector<std::vector<std::int64_t>> all;
    for (int block = 0; block < 24; ++block) {
      const ScratchFrame frame;
      const Groups groups = blocks.NextGroups();
      const std::span<std::int64_t> values = blocks.NextValues(groups.rows, 0);
      // Runs may store one column of doubles in different ways.
      const double divisor = seed % 3 == 0 ? std::array{0, 10, 10, 100}[block / 6] : 0;
      for (std::int64_t& value : values) {
        if (divisor != 0) value %= 1LL << (seed % 2 == 0 ? 50 : 9);
        if (seed % 3 == 1) value = (value / 2) ^ (seed % 2 == 0 ? INT64_MAX : INT64_MIN);
      }
      collectors[block % 2].Add(groups, values.data(), divisor);
      all.resize(groups.count);
      for (const auto [row, value] : std::views::enumerate(values)) {
        all[blocks.ids[row]].push_back(
            divisor == 0 ? value : EncodeDouble(static_cast<double>(value) / divisor));
      }
    }
    auto bags = std::move(collectors[0]).Finish(all.size());
    const auto others = std::move(collectors[1]).Finish(all.size());
    for (auto [bag, other, values] : std::views::zip(bags, others, all)) {
      bag.Add(other);
      bag.Compact();
      ASSERT_NO_FATAL_FAILURE(ExpectHolds(bag, values)) << seed;
      const auto pieces = CutBag(bag, 2, [](std::int64_t value) { return value & 1; });
      std::erase_if(values, [](std::int64_t value) { return (value & 1) == 0; });
      ASSERT_NO_FATAL_FAILURE(ExpectHolds(pieces[1], values)) << seed;
      const std::array has{!bag.loose.empty(), !bag.values.empty(), !bag.tally.empty(),
                           bag.divisor != 0};
      for (auto [count, has_part] : std::views::zip(with_part, has)) count += has_part ? 1 : 0;
    }
  }
  EXPECT_GT(std::ranges::min(with_part), 10);
}

TEST_P(Statistics, BagsThatIgnoreRepeatsHoldEachDifferentValue) {
  std::size_t with_bits = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Blocks blocks(seed, false);
    std::array collectors{ValueCollector(true), ValueCollector(true)};
    std::vector<std::set<std::int64_t>> all;
    for (int block = 0; block < 12; ++block) {
      const ScratchFrame frame;
      const Groups groups = blocks.NextGroups();
      const std::span<std::int64_t> values = blocks.NextValues(groups.rows, 0);
      all.resize(groups.count);
      for (auto [row, value] : std::views::enumerate(values)) {
        all[blocks.ids[row]].insert(value >>= seed % 12);
      }
      collectors[block % 2].Add(groups, values.data(), 0);
    }
    Packer packer;
    PackBags(std::move(collectors[0]).Finish(all.size()), packer);
    const std::string bytes = std::move(packer).Finish();
    Unpacker unpacker(bytes);
    auto bags = UnpackBags(all.size(), unpacker);
    ASSERT_TRUE(unpacker.finished());
    const auto others = std::move(collectors[1]).Finish(all.size());
    for (auto [bag, other, values] : std::views::zip(bags, others, all)) {
      bag.Add(other);
      bag.Separate();
      with_bits += bag.tally.of_bits && !bag.tally.empty() ? 1 : 0;
      ASSERT_EQ(bag.values.size() + bag.tally.Used(), values.size()) << seed;
      bag.Sort();
      ASSERT_TRUE(std::ranges::equal(bag.values, values)) << seed;
    }
  }
  EXPECT_GT(with_bits, 100);
}

TEST_P(Statistics, SievesKeepEveryValueInTheirWindowsAndCountTheRest) {
  std::size_t gaps = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Blocks blocks(seed, false);
    // A group's number stands for its hash. Guides needn't agree for their bags to add up.
    std::array<pb::Guide, 2> guides;
    for (pb::Guide& guide : guides) {
      for (std::size_t group = blocks.Below(2); group < 700; group += 1 + blocks.Below(2)) {
        const ScratchFrame frame;
        const auto edges = blocks.NextValues(2 + (2 * blocks.Below(1 + (seed % 4 * 3))), 1);
        std::ranges::sort(edges);
        guide.add_groups(group);
        guide.add_sizes(edges.size());
        guide.mutable_edges()->Add(edges.begin(), edges.end());
      }
    }
    const std::array plans{SievePlan(guides[0]), SievePlan(guides[seed % 2])};
    std::array sieves{Sieve(plans[0]), Sieve(plans[1])};
    std::vector<ValueCollector> collectors(2);
    std::vector<std::vector<std::int64_t>> all;
    for (int block = 0; block < 12; ++block) {
      const ScratchFrame frame;
      const Groups groups = blocks.NextGroups();
      const std::span<std::int64_t> values = blocks.NextValues(groups.rows, 0);
      values.front() = INT64_MIN;
      values.back() = INT64_MAX;
      Sieve& sieve = sieves[block % 2];
      sieve.AddGroups(std::views::iota(sieve.groups(), groups.count) |
                      std::ranges::to<std::vector<std::uint64_t>>());
      const std::array blanks{static_cast<std::uint16_t>(blocks.Below(groups.rows))};
      const Sieve::Passed passed = sieve.Add(groups, values.data(), blanks);
      collectors[block % 2].Add(passed.groups, passed.values, 0);
      all.resize(groups.count);
      for (const auto [row, value] : std::views::enumerate(values)) {
        if (row != blanks[0]) all[blocks.ids[row]].push_back(value);
      }
    }
    std::array<WorkVector<ValueBag>, 2> bags;
    for (auto [some, collector, sieve] : std::views::zip(bags, collectors, sieves)) {
      some = std::move(collector).Finish(all.size());
      sieve.PutGapsIn(some);
    }
    for (auto [bag, other, values] : std::views::zip(bags[0], bags[1], all)) {
      bag.Add(other);
      gaps += bag.gaps.size();
      ASSERT_NO_FATAL_FAILURE(ExpectHolds(bag, values)) << seed;
    }
  }
  EXPECT_GT(gaps, 1000);
}

TEST_P(Statistics, BinsHoldTheirValuesAndTouchTheirNeighbours) {
  std::mt19937_64 random(1);
  for (std::uint32_t bits = 0; bits <= Bins::kMostBits; ++bits) {
    const ScratchFrame frame;
    std::vector<std::int64_t> values{INT64_MIN, INT64_MAX, -1, 0, 1};
    while (values.size() < 500)
      values.push_back(static_cast<std::int64_t>(random()) >> (random() % 64));
    for (const bool of_doubles : {false, true}) {
      const Bins bins{.bits = bits, .of_doubles = of_doubles};
      const std::span found(Take<std::int64_t>(values.size()), values.size());
      std::ranges::copy(values, found.begin());
      bins.Find(found);
      for (const auto [value, bin] : std::views::zip(values, found)) {
        ASSERT_TRUE(bins.Least(bin) <= value && value <= bins.Greatest(bin))
            << value << " " << bits;
        ASSERT_TRUE(bins.Greatest(bin) == INT64_MAX ||
                    bins.Least(bin + 1) == bins.Greatest(bin) + 1);
      }
    }
  }
}

}  // namespace
}  // namespace shellcube::query::scan
