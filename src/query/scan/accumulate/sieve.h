// Lets through the values that are in their groups' windows, and counts those in the gaps between.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/aggregate/value_bag.h"
#include "query/scan/accumulate/totals.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads.
class SievePlan {
 public:
  // `guide` must outlive this.
  explicit SievePlan(const pb::Guide& guide);

  // A group that the guide doesn't list has one window, of all values but the least.
  [[nodiscard]] std::span<const std::int64_t> EdgesOf(std::uint64_t group_hash) const;
  [[nodiscard]] std::size_t most_edges() const { return most_edges_; }

 private:
  absl::flat_hash_map<std::uint64_t, std::span<const std::int64_t>> edges_;
  std::size_t most_edges_ = 1;
};

// Each group's edges, padded with the greatest value.
struct SieveEdges {
  static constexpr std::size_t kFewGroups = 32;

  std::size_t stride = 0;
  WorkVector<std::int64_t> by_group;  // Each has `stride`.
  WorkVector<std::int64_t> by_edge;   // The first edge of kFewGroups, then the second, and so on.
};

class Sieve {
 public:
  struct Passed {
    Groups groups;
    const std::int64_t* values = nullptr;
  };

  // `plan` must outlive this.
  explicit Sieve(const SievePlan& plan);

  [[nodiscard]] std::size_t groups() const { return edges_.by_group.size() / edges_.stride; }
  // Learns the windows of the next groups.
  void AddGroups(std::span<const std::uint64_t> hashes);
  // The rows in `blanks` are left out.
  // Requires: it has learnt the groups, the values are in scratch memory, and there are some.
  Passed Add(const Groups& groups, const std::int64_t* values,
             std::span<const std::uint16_t> blanks);
  // Requires: the bags have no gaps yet.
  void PutGapsIn(std::span<ValueBag> bags) const;

  [[nodiscard]] std::size_t memory_bytes() const {
    return (8 * edges_.by_group.size()) + counts_.memory_bytes();
  }

 private:
  // A group's edges cut the values into stretches, of which the odd ones are windows. No
  // value is in the last.
  [[nodiscard]] std::size_t stretches() const { return edges_.stride + 2; }

  const SievePlan* plan_;
  SieveEdges edges_;
  Totals counts_;  // For each group, then each stretch.
};

}  // namespace shellcube::query::scan
