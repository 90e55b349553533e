#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "fragment/every_target.h"
#include "query/scan/collector.h"
#include "query/scan/moments.h"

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
  bag.Sort();
  ASSERT_TRUE(unpacker.finished());
  ASSERT_EQ(bag.total(), std::ssize(all));
  if (bag.low > bag.high) return;
  std::ranges::sort(all);
  std::vector<std::int64_t> held;
  for (const auto [value, count] : std::views::zip(bag.values, bag.counts)) {
    held.insert(held.end(), count, value);
  }
  const auto first = std::ranges::lower_bound(all, bag.low);
  ASSERT_EQ(bag.below, first - all.begin());
  ASSERT_TRUE(held == std::vector(first, std::ranges::upper_bound(all, bag.high)));
}

TEST_P(Statistics, BagsHoldEveryValueInTheirWindowsAndCountTheRest) {
  std::size_t narrowed = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Blocks blocks(seed, false);
    std::array<pb::Aggregate, 2> wanted;
    for (pb::Aggregate& aggregate : wanted) {
      aggregate.set_fraction(static_cast<double>(blocks.Below(5)) / 4);
      aggregate.set_margin(static_cast<double>(4 * blocks.Below(4)));
    }
    const std::array<const pb::Aggregate*, 2> pointers{wanted.data(), &wanted[1]};
    std::array collectors{ValueCollector(pointers), ValueCollector(pointers)};
    std::vector<std::vector<std::int64_t>> all;
    for (int block = 0; block < 24; ++block) {
      const ScratchFrame frame;
      const Groups groups = blocks.NextGroups();
      const std::span<const std::int64_t> values = blocks.NextValues(groups.rows, 0);
      collectors[block % 2].Add(groups, values, 0);
      if (block >= 22 || blocks.Below(3) == 0) collectors[block % 2].EndSlice();
      all.resize(groups.count);
      for (std::size_t row = 0; row < groups.rows; ++row)
        all[blocks.ids[row]].push_back(values[row]);
    }
    auto bags = collectors[0].Finish(all.size());
    const auto others = collectors[1].Finish(all.size());
    for (std::size_t which = 0; which < wanted.size(); ++which) {
      for (auto [bag, other, values] : std::views::zip(bags[which], others[which], all)) {
        bag.Add(other);
        bag.Narrow(wanted[which]);
        ASSERT_NO_FATAL_FAILURE(ExpectHolds(bag, values)) << seed;
        ASSERT_TRUE(wanted[which].margin() != 0 || bag.below + bag.above == 0);
        narrowed += bag.below + bag.above > bag.total() / 2 && bag.Answers(wanted[which]) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(narrowed, 200);
}

}  // namespace
}  // namespace shellcube::query::scan
