// Works out, from a sample, where each group's percentiles will fall. A scan that follows the
// resulting pb::Guide keeps only the values in those windows, and counts the others.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/aggregate/value_bag.h"
#include "query/expression/bins.h"

namespace shellcube::query {

// Of one group in a guide.
inline constexpr std::size_t kMostGroupEdges = 512;

// What a guide knows the groups by. Requires: each key has `rows` rows.
WorkVector<std::uint64_t> HashGroups(std::span<const Column> keys, std::size_t rows);

// The percentiles that one grouping set takes from the bags, once they are rolled up to its keys.
struct WantedRanks {
  std::vector<std::size_t> keys;  // Positions among the bags' keys.
  WorkVector<double> fractions;
};

class Guesser {
 public:
  // Each group has a bag of bins from each half of the sample. If there is no second half, the
  // first is of all the rows, and so leaves no doubt.
  Guesser(std::span<const Column> keys, Bins bins, WorkVector<ValueBag> first_half,
          WorkVector<ValueBag> second_half, std::span<const WantedRanks> wanted);

  // How many more bits the bins need, if many values are crowded into a few of them. Otherwise 0.
  [[nodiscard]] std::uint32_t MissingBits() const;

  // With a `caution` of 1, about one guide in a hundred misses a percentile. Windows grow in
  // proportion to it, until the guide lists no group.
  [[nodiscard]] pb::Guide MakeGuide(double caution) const;

 private:
  // The sample as one grouping set sees it.
  struct Level {
    WorkVector<double> fractions;
    WorkVector<std::uint32_t> ids;  // For each finest group, its bag.
    WorkVector<ValueBag> bags;      // Sorted. Empty if the groups are the finest.
  };

  [[nodiscard]] const WorkVector<ValueBag>& BagsOf(const Level& level) const {
    return level.bags.empty() ? finest_ : level.bags;
  }

  Bins bins_;
  WorkVector<std::uint64_t> hashes_;
  WorkVector<ValueBag> finest_;
  WorkVector<std::uint32_t> listed_;  // The groups that are worth a guide, the largest first.
  std::vector<Level> levels_;
  double margin_ = 0;  // In standard deviations of a rank among independent rows.
};

}  // namespace shellcube::query
