// Decides whether one mini-cube answers a query.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "proto/shapes.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

struct CubeRoute {
  std::uint32_t fragment = 0;  // The ShardKey.id of the SHARD_KIND_CUBE shard to ask.
  std::uint32_t group = 0;     // Into Layout.groups, or a learned cuboid's id. Pass it to Answer.
  double cells = 0;            // About how many it reads, in all the fragment's files.
};

// Reading that many cells, as a share of scanning that many facts for the same request.
double ReadShare(double cells, double facts);

// For one version of a table. Thread-safety: any number of threads may use one at once.
class Router {
 public:
  // Requires: `table` outlives it.
  explicit Router(const pb::Table& table);

  [[nodiscard]] const pb::Table& table() const { return table_; }
  [[nodiscard]] std::uint64_t facts() const { return facts_; }

  // Gives nothing if no mini-cube with files covers the cuboid, or if reading it would cost
  // more than that share of a scan. It takes microseconds. Requires: `cuboid` came from
  // query::Lower.
  [[nodiscard]] std::optional<CubeRoute> Route(const pb::Cuboid& cuboid,
                                               double most_share = 1) const;
  // The same for the form's levels and states alone.
  [[nodiscard]] std::optional<CubeRoute> Route(const pb::Form& form, double most_share = 1) const;

 private:
  // Finds those of a list of mini-cubes that have all of some levels and states.
  class Index {
   public:
    void Add(std::span<const std::uint32_t> levels, std::span<const std::uint32_t> states);
    // Their places in the list, from the first, up to `most` of them.
    [[nodiscard]] std::vector<std::size_t> Find(std::span<const std::uint32_t> levels,
                                                std::span<const std::uint32_t> states,
                                                std::size_t most) const;

   private:
    using Bits = std::vector<std::uint64_t>;  // One for each in the list. The last 0s are left out.

    std::size_t size_ = 0;
    absl::flat_hash_map<std::uint32_t, Bits> with_level_;
    absl::flat_hash_map<std::uint32_t, Bits> with_state_;
  };

  const pb::Table& table_;
  std::uint64_t facts_ = 0;
  // For each fragment that has files, the cells of each.
  absl::flat_hash_map<std::uint32_t, std::vector<double>> files_;
  std::vector<const pb::LearnedCuboid*> by_size_;  // Those in such fragments, the smallest first.
  Index learned_;                                  // Of those.
  Index groups_;
};

}  // namespace shellcube::cube
