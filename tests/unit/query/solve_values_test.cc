#include "query/plan/solve_values.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "query/aggregate/value_aggregates.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// Random facts in slices. Among the measures are one that is fixed for each entity, and doubles
// that are mostly zeros, infinities and NaN.
class Facts {
 public:
  static constexpr std::size_t kWideMeasure = 4;
  static constexpr std::size_t kFixedMeasure = 2;

  Facts(std::uint64_t seed, int slices, std::size_t rows) : table_(seed) {
    constexpr std::size_t kRowsPerEntity = 25;
    const std::array specials{-0.0, 0.0, -0.0, 0.0, 1.5, HUGE_VAL, -HUGE_VAL, std::nan("")};
    for (std::int64_t slice = 0; slice < slices; ++slice) {
      fragment::Facts facts = table_.Make(rows, rows / kRowsPerEntity, slice << 20);
      for (std::size_t row = 0; row < rows; ++row) {
        Column& fixed = facts.measures[kFixedMeasure].column;
        if (!facts.entities.empty() && fixed[row]) fixed.values[row] = facts.entities[row];
        Column& awkward = facts.measures[5].column;
        if (awkward[row] && table_.Below(4) != 0) {
          awkward.values[row] = EncodeDouble(specials[table_.Below(specials.size())]);
        }
      }
      if (slice == 0) rows_ = testing::RowsOf(facts);
      slices_.push_back(testing::SliceOf(table_, facts, std::ssize(slices_)));
    }
    random.emplace(seed, table_.schema, rows_);
  }

  // With the values as keys, which involves no tally, sample or guide.
  [[nodiscard]] Result<testing::Canonical> Plainly(const Lowered& lowered) const {
    return Finish(lowered, SC_TRY(testing::ScanSlices(lowered.cuboid, slices_)))
        .transform(testing::CanonicalOf);
  }

  Result<testing::Canonical> Guided(const Lowered& lowered, const pb::Sample& sample,
                                    double caution) {
    scans = 0;
    return SolveWithSample(WithBags(lowered), {}, sample, caution, scan)
        .transform(testing::CanonicalOf);
  }

  std::optional<testing::RandomCuboids> random;
  std::size_t scans = 0;
  std::int64_t all_values = 0;  // In the last scan's bags,
  std::int64_t in_gaps = 0;     // and how many of those were only counted.
  const ScanAll scan = [this](const pb::Cuboid& cuboid) -> Result<Partial> {
    Partial partial = SC_TRY(testing::ScanSlices(cuboid, slices_));
    ++scans;
    all_values = in_gaps = 0;
    for (const GroupTable& table : partial.tables) {
      for (const States& states : table.aggregates) {
        for (const ValueBag& bag : states.bags) {
          all_values += bag.total();
          for (const ValueBag::Gap& gap : bag.gaps) in_gaps += gap.count;
        }
      }
    }
    return partial;
  };

 private:
  testing::RandomTable table_;
  std::vector<testing::Row> rows_;
  testing::Slices slices_;
};

pb::Sample SampleOf(std::uint32_t halvings, std::uint32_t bin_bits, std::uint64_t seed) {
  pb::Sample sample;
  sample.set_halvings(halvings);
  sample.set_bin_bits(bin_bits);
  sample.set_seed(seed);
  return sample;
}

// One aggregate of all the facts.
pb::Cuboid RequestFor(Aggregate::Function function, const pb::Expr& arg) {
  pb::Cuboid request;
  Aggregate& aggregate = *request.add_aggregates();
  aggregate.set_function(function);
  aggregate.set_fraction(0.5);
  *aggregate.add_args() = arg;
  request.add_sets()->add_aggregates(0);
  return request;
}

TEST(SolveValues, FindsInBagsWhatKeysGiveHoweverRashTheGuides) {
  std::map<std::size_t, int> by_scans;
  int with_gaps = 0;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Facts facts(seed, 4, 1000);
    facts.random->functions = {Aggregate::PERCENTILE_CONT, Aggregate::PERCENTILE_DISC};
    if (seed % 2 == 0) {
      facts.random->functions.insert(facts.random->functions.end(),
                                     {Aggregate::SUM, Aggregate::MODE, Aggregate::MODE_FREQUENCY,
                                      Aggregate::COUNT_DISTINCT, Aggregate::SUM_DISTINCT});
    }
    for (int i = 0; i < 40; ++i) {
      const pb::Cuboid request = facts.random->Request();
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (std::ranges::none_of(lowered.request.aggregates(), NeedsValues) || !expected) continue;
      ASSERT_TRUE(facts.Guided(lowered, SampleOf(i % 2, i % 7 * 8, i), i % 5 < 2 ? 1 : 0.03) ==
                  *expected)
          << seed << request.DebugString();
      ++by_scans[facts.scans];
      with_gaps += facts.in_gaps > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(by_scans[1], 30);
  EXPECT_GT(by_scans[2], 100);
  EXPECT_GT(by_scans[3], 10) << "some guides should miss";
  EXPECT_GT(with_gaps, 100);
}

TEST(SolveValues, GuidesSeldomMissEvenIfAnEntitysValuesAreAllAlike) {
  Facts facts(3, 16, 3000);
  for (const std::size_t measure : {Facts::kWideMeasure, Facts::kFixedMeasure}) {
    const Lowered lowered =
        Lower(RequestFor(Aggregate::PERCENTILE_DISC, facts.random->measures[measure])).value();
    const auto expected = facts.Plainly(lowered);
    int misses = 0;
    double counted = 0;
    constexpr int kTries = 50;
    for (int seed = 0; seed < kTries; ++seed) {
      ASSERT_TRUE(facts.Guided(lowered, SampleOf(2, 8, seed), 1) == *expected);
      misses += facts.scans > 2 ? 1 : 0;
      counted += static_cast<double>(facts.in_gaps) / static_cast<double>(facts.all_values);
    }
    EXPECT_LE(misses, 2) << measure;
    EXPECT_GT(counted / kTries, 0.6) << measure;
  }
}

TEST(SolveValues, GuidesFromAllTheSlicesNeverMiss) {
  int with_gaps = 0;
  for (std::uint64_t seed = 20; seed < 28; ++seed) {
    Facts facts(seed, 2, 450);  // Too few rows to crowd a bin.
    facts.random->functions = {Aggregate::PERCENTILE_CONT, Aggregate::PERCENTILE_DISC};
    for (int i = 0; i < 50; ++i) {
      pb::Cuboid request = facts.random->Request();
      for (Aggregate& aggregate : *request.mutable_aggregates()) {
        aggregate.set_fraction(static_cast<double>(facts.random->Below(101)) / 100);
      }
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (request.aggregates().empty() || !expected) continue;
      ASSERT_TRUE(facts.Guided(lowered, SampleOf(0, i + 3, 0), 1) == *expected);
      ASSERT_EQ(facts.scans, 2) << seed << request.DebugString();
      with_gaps += facts.in_gaps > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(with_gaps, 100);
}

TEST(SolveValues, SamplesAgainWhereTheValuesCrowdIntoOneBin) {
  using testing::RandomCuboids;
  Facts facts(3, 2, 20'000);
  const pb::Expr far = RandomCuboids::Node(pb::Expr::CONSTANT, false, {}, 1 << 24);
  const pb::Expr shifted =
      RandomCuboids::Node(pb::Expr::ADD, false, {facts.random->measures[1], far});
  const Lowered lowered = Lower(RequestFor(Aggregate::PERCENTILE_DISC, shifted)).value();
  ASSERT_TRUE(facts.Guided(lowered, SampleOf(0, 6, 0), 1) == facts.Plainly(lowered).value());
  EXPECT_EQ(facts.scans, 3);
  EXPECT_GT(facts.in_gaps, facts.all_values * 9 / 10);
}

TEST(SolveValues, TakesNoSampleOfAColumnWithFewValues) {
  Facts facts(1, 2, 100);
  const Lowered lowered =
      Lower(RequestFor(Aggregate::PERCENTILE_DISC, facts.random->measures[0])).value();
  for (const auto& [values, scans] : {std::pair{100, 1}, {100'000, 2}}) {
    pb::Layout layout;
    layout.set_planned_rows(200);
    layout.mutable_values()->resize(100, values);
    facts.scans = 0;
    ASSERT_TRUE(SolveValues(lowered, layout, facts.scan));
    EXPECT_EQ(facts.scans, scans);
  }
}

TEST(SolveValues, SurvivesDamagedBags) {
  Facts facts(2, 2, 3000);
  pb::Cuboid request = RequestFor(Aggregate::PERCENTILE_DISC, facts.random->measures[0]);
  for (const Aggregate::Function function : {Aggregate::MODE, Aggregate::COUNT_DISTINCT}) {
    request.mutable_sets(0)->add_aggregates(request.aggregates_size());
    *request.add_aggregates() = RequestFor(function, facts.random->measures[0]).aggregates(0);
  }
  const Lowered bagged = WithBags(Lower(request).value());
  Partial whole = facts.scan(bagged.cuboid).value();
  ValueBag& bag = whole.tables[0].aggregates[0].bags[0];
  ASSERT_FALSE(bag.tally.empty());
  bag.AddEach({500, 600, 600}, 2);
  bag.loose.insert(bag.loose.end(), {700, -9000});
  bag.gaps = {{.low = 800, .high = 900, .count = 3}};
  const std::string bytes = Encode(whole);
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_FALSE(DecodePartial(bagged.cuboid, bytes.substr(0, at)));
    for (const char byte : {0x00, 0x01, 0x09, 0x40, 0x7f}) {
      std::string damaged = bytes;
      damaged[at] = byte;
      if (const auto partial = DecodePartial(bagged.cuboid, damaged)) {
        const auto answer = Finish(bagged, Merge(bagged.cuboid, {*partial, whole}));
        EXPECT_TRUE(answer || answer.error().Is(kRankInGap));
      }
    }
  }
}

}  // namespace
}  // namespace shellcube::query
