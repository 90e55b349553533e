// Lets through the values that are in their groups' windows, and counts those in the gaps between.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/scan/grouper.h"
#include "query/scan/sums.h"
#include "query/value_bag.h"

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

class Sieve {
 public:
  struct Passed {
    Groups groups;
    const std::int64_t* values = nullptr;
  };

  // `plan` must outlive this.
  explicit Sieve(const SievePlan& plan);

  [[nodiscard]] std::size_t groups() const { return edges_.size() / stride_; }
  // Learns the windows of the next groups.
  void AddGroups(std::span<const std::uint64_t> hashes);
  // Requires: it has learnt the groups, the values are in scratch memory, and there are some.
  Passed Add(const Groups& groups, const std::int64_t* values);
  // Requires: the bags have no gaps yet.
  void PutGapsIn(std::span<ValueBag> bags) const;

  [[nodiscard]] std::size_t memory_bytes() const {
    return (8 * edges_.size()) + counts_.memory_bytes();
  }

 private:
  // A group's edges cut the values into stretches, of which the odd ones are windows.
  [[nodiscard]] std::size_t stretches() const { return stride_ + 2; }

  const SievePlan* plan_;
  std::size_t stride_;  // Edges for each group, padded with the greatest value.
  std::vector<std::int64_t> edges_;
  LanedCells counts_;  // For each group, then each stretch.
};

}  // namespace shellcube::query::scan
