// Chooses the slices, the receivers and the passes of each stage that receives rows: see
// docs/internals/exchanges.md. Thread-safety: one thread.
#pragma once

#include <cstdint>
#include <vector>

#include "gateway/view.h"

namespace shellcube::gateway {

class ExchangeSizes {
 public:
  // Unless it `trusts_estimates`, every stage has all the nodes, and its slices depend only on the
  // table's. Requires: `cuboid` passed Validate and has an exchange, and `slices` has a parcel.
  ExchangeSizes(const pb::Cuboid& cuboid, const Source& slices, bool trusts_estimates);

  // The least hash of each of the last stage's slices, ascending.
  [[nodiscard]] std::vector<std::uint64_t> Starts() const;
  // The hashes of one of the last stage's passes are at most so many. It is a power of two.
  [[nodiscard]] std::uint64_t PassWidth() const;

  // Of all its stages together. Infinite if the estimates are missing, or aren't trusted.
  [[nodiscard]] double ExpectedRows() const;

  // For after a pass that didn't fit. The first call may change Starts, but only while a pass has
  // them all. Returns false if there is nothing more to try.
  bool Shrink();

  // Sets the cuboid's exchanges, for a pass over the hashes from `first` to before `end`. Returns
  // the last stage's columns, as GridOf takes them. Requires: `ring` is of `slices`.
  std::uint32_t Apply(const Source& slices, const cluster::Branches& ring, std::uint64_t first,
                      std::uint64_t end, pb::Cuboid& cuboid) const;

 private:
  struct Stage {
    std::vector<int> exchanges;
    bool to_entities = false;
    bool has_keys = false;
    double rows = 0;  // Expected, or 0.
  };

  // It may be more than the nodes have.
  [[nodiscard]] std::uint64_t Receivers(const Stage& stage) const;
  [[nodiscard]] std::uint32_t SliceBits(const Stage& stage) const;
  [[nodiscard]] std::uint32_t MostPasses(const Stage& stage) const;
  [[nodiscard]] std::uint32_t Passes(const Stage& stage) const;
  [[nodiscard]] bool IsNarrow(const Stage& stage) const;

  std::vector<Stage> stages_;  // The last comes first.
  std::vector<std::uint64_t> table_starts_;
  std::uint32_t least_table_bits_ = 32;
  std::uint32_t most_table_bits_ = 0;
  std::uint64_t most_receivers_;
  bool trusts_estimates_;
  std::uint32_t halvings_ = 0;  // Of what the largest stage takes at once.
};

}  // namespace shellcube::gateway
