// Decides which mini-cubes answer a query.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cube/kinds.h"
#include "proto/cuboid.pb.h"
#include "proto/shapes.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

struct CubeRoute {
  std::uint32_t fragment = 0;  // The ShardKey.id of the SHARD_KIND_CUBE shard to ask.
  std::uint32_t group = 0;     // Into Layout.groups, or a learned cuboid's id. Pass it to Answer.
  double cells = 0;            // About how many it reads, in all the fragment's files.
  std::uint64_t facts = 0;     // That its files must count.
  // Unless 0, it lags: the facts of this batch and later ones must be scanned.
  std::uint32_t first_lacked_batch = 0;
};

// The mini-cubes that together answer a request.
struct CellPlan {
  std::optional<CubeRoute> totals;  // Absent if it only counts entities.
  std::vector<CubeRoute> people;    // For each set that counts them.

  // One that does has no `people`.
  [[nodiscard]] bool lags() const { return totals && totals->first_lacked_batch != 0; }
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

  // The same for requests that may count entities too.
  [[nodiscard]] std::optional<CellPlan> Plan(const pb::Cuboid& cuboid) const;
  [[nodiscard]] std::optional<CellPlan> Plan(const pb::Form& form, bool needs_totals,
                                             double most_share) const;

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

  // The learned cuboids of one kind that can be read.
  struct Learned {
    std::vector<const pb::LearnedCuboid*> by_size;  // The smallest first.
    Index index;                                    // Of those.
    pb::Lag lag;  // With the table's facts and no batch, if they lack none of those.
  };

  [[nodiscard]] Learned ListLearned(Kind kind) const;
  [[nodiscard]] CubeRoute RouteTo(const Learned& learned, std::size_t place) const;
  [[nodiscard]] std::optional<CubeRoute> RouteToGroup(const pb::Form& form) const;
  [[nodiscard]] std::optional<CubeRoute> RouteToPeople(const pb::PeopleForm& form) const;
  [[nodiscard]] double ShareOf(const CubeRoute& route) const;

  const pb::Table& table_;
  const std::set<std::uint32_t> given_up_;
  std::uint64_t facts_ = 0;
  // For each fragment that has files, the cells of each.
  absl::flat_hash_map<std::uint32_t, std::vector<double>> files_;
  Learned totals_;
  Learned people_;
  Index groups_;
};

}  // namespace shellcube::cube
