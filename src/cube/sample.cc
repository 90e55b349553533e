#include "cube/sample.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/parallel.h"

namespace shellcube::cube {
namespace {

// Pairs of rows that are compared, at a bit each, to find dimensions that go together.
constexpr std::size_t kPairs = 1 << 12;
// Chao's estimate of the unseen cells is a lower bound, and far too low where they are skewed.
constexpr double kSkewAllowance = 4;

struct MeasureShape {
  double presence = 0;
  double value_bytes = 0;
};

MeasureShape ShapeOf(const Column& column) {
  const auto [low, high] = std::ranges::minmax(column.values);
  const int bits =
      std::bit_width(static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low));
  return {.presence = static_cast<double>(std::ranges::count(column.nulls, 0)) /
                      static_cast<double>(column.size()),
          .value_bytes = bits / 8.0};
}

std::vector<std::uint32_t> CountsOf(const query::Grouping& cells) {
  std::vector<std::uint32_t> counts(cells.groups());
  for (const std::uint32_t cell : cells.ids) ++counts[cell];
  return counts;
}

}  // namespace

Sample::Sample(const fragment::Facts& facts, std::uint64_t table_rows)
    : facts_(&facts), table_rows_(static_cast<double>(std::max(table_rows, facts.rows))) {
  profiles_.resize(facts.dimensions.size());
  SC_CHECK(ParallelFor(profiles_.size(), CoreCount(), [&](std::size_t i) {
             profiles_[i] = Study(facts.dimensions[i]);
             return Status();
           }).has_value());
}

Sample::Profile Sample::Study(const fragment::DimensionFacts& dimension) const {
  Profile profile;
  std::vector<std::uint32_t> columns;
  for (const ColumnId level : dimension.levels) {
    columns.push_back(std::to_underlying(level));
    const AxisFacts* axis = &profile.axes.emplace_back(FindAxis(*facts_, columns));
    profile.members.push_back(Extrapolate(FindCells({&axis, 1}, facts_->rows)));
  }
  const auto is_present = [&](std::uint32_t member) {
    return dimension.paths[0].nulls[member] == 0;
  };
  profile.presence = static_cast<double>(std::ranges::count_if(dimension.members, is_present)) /
                     static_cast<double>(facts_->rows);

  const AxisFacts& top = profile.axes[0];
  profile.agreements.resize(kPairs / 64);
  for (std::size_t pair = 0; pair < kPairs; ++pair) {
    const std::uint64_t draw = Mix(pair + 1);
    const auto row = [&](std::uint64_t bits) { return ((bits & 0xffffffff) * facts_->rows) >> 32; };
    const std::uint64_t agree =
        top.PositionOf(row(draw)) == top.PositionOf(row(draw >> 32)) ? 1 : 0;
    profile.agreements[pair / 64] |= agree << (pair % 64);
    profile.agreeing += agree;
  }
  return profile;
}

// The share of cells that were seen once says how fast new ones still appear (Good and Turing).
// They are taken to go on appearing as that power of the rows, up to a few times Chao's lower bound
// on the unseen ones, which is exact only when all are equally likely.
double Sample::Extrapolate(const query::Grouping& cells) const {
  const std::vector<std::uint32_t> counts = CountsOf(cells);
  const auto seen = static_cast<double>(cells.groups());
  const auto once = static_cast<double>(std::ranges::count(counts, 1));
  const auto twice = static_cast<double>(std::ranges::count(counts, 2));
  return std::min(seen * std::pow(table_rows_ / static_cast<double>(facts_->rows), once / seen),
                  seen + (kSkewAllowance * once * once / (2 * (twice + 1))));
}

std::vector<std::uint32_t> Sample::Counts(Prefix prefix) const {
  const AxisFacts* axis = &profiles_[prefix.dimension].axes[prefix.depth - 1];
  return CountsOf(FindCells({&axis, 1}, facts_->rows));
}

double Sample::MaxCells(std::span<const Prefix> prefixes) const {
  double product = 1;
  for (const Prefix prefix : prefixes) product *= Members(prefix);
  return product;
}

double Sample::Cells(std::span<const Prefix> prefixes) const {
  std::vector<const AxisFacts*> axes;
  for (const Prefix prefix : prefixes) {
    axes.push_back(&profiles_[prefix.dimension].axes[prefix.depth - 1]);
  }
  return std::min(MaxCells(prefixes), Extrapolate(FindCells(axes, facts_->rows)));
}

double Sample::Values(std::size_t measure) const {
  return Extrapolate(query::GroupRows(std::array{&facts_->measures[measure].column}, facts_->rows));
}

double Sample::Collisions(std::size_t dimension) const {
  return static_cast<double>(profiles_[dimension].agreeing) / kPairs;
}

double Sample::Correlation(std::size_t a, std::size_t b) const {
  std::size_t both = 0;
  for (std::size_t word = 0; word < kPairs / 64; ++word) {
    both += static_cast<std::size_t>(
        std::popcount(profiles_[a].agreements[word] & profiles_[b].agreements[word]));
  }
  const double p = Collisions(a);
  const double q = Collisions(b);
  const double spread = std::sqrt(p * (1 - p) * q * (1 - q));
  if (spread == 0) return 0;
  return std::clamp(((static_cast<double>(both) / kPairs) - (p * q)) / spread, 0.0, 1.0);
}

double Sample::BytesPerFact() const {
  // Dimensions that never change for an entity, and skewed ones, take less than their codes' width.
  constexpr double kCodeShare = 0.6;
  double bytes = 0;
  for (const Profile& profile : profiles_) {
    bytes += kCodeShare * profile.presence * std::log2(profile.members.back()) / 8;
  }
  for (const fragment::MeasureFacts& measure : facts_->measures) {
    const MeasureShape shape = ShapeOf(measure.column);
    bytes += shape.presence * shape.value_bytes;
  }
  return bytes;
}

double Sample::ValueBytes(ColumnId measure) const {
  const auto found = std::ranges::find(facts_->measures, measure, &fragment::MeasureFacts::id);
  SC_CHECK(found != facts_->measures.end());
  return ShapeOf(found->column).value_bytes;
}

double Sample::BytesPerCell() const {
  constexpr double kKeyBytes = 8;
  constexpr double kCountBytes = 3;  // And the growth of a sum beyond its values.
  double bytes = kKeyBytes;
  for (const fragment::MeasureFacts& measure : facts_->measures) {
    if (measure.id != kBatchColumn)
      bytes += kCountBytes + (3 * ShapeOf(measure.column).value_bytes);
  }
  return bytes;
}

}  // namespace shellcube::cube
