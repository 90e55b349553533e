// Finds the rows that a build is to leave out.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "fragment/facts.h"
#include "proto/state.pb.h"

namespace shellcube::node {

class DroppedRows {
 public:
  explicit DroppedRows(const pb::RowDrop& drop)
      : entities_(drop.entities().begin(), drop.entities().end()),
        batches_(drop.batches().begin(), drop.batches().end()) {}

  // Both require facts that follow their schema.
  [[nodiscard]] std::vector<std::uint32_t> Dropped(const fragment::Facts& facts) const {
    return Rows(facts, true);
  }
  [[nodiscard]] std::vector<std::uint32_t> Kept(const fragment::Facts& facts) const {
    return Rows(facts, false);
  }

 private:
  [[nodiscard]] std::vector<std::uint32_t> Rows(const fragment::Facts& facts, bool dropped) const {
    const Column& batch = facts.measures.back().column;
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < facts.rows; ++row) {
      const bool withdrawn = !facts.entities.empty() && entities_.contains(facts.entities[row]);
      if ((withdrawn || batches_.contains(batch.values[row])) == dropped) rows.push_back(row);
    }
    return rows;
  }

  absl::flat_hash_set<std::int64_t> entities_;
  absl::flat_hash_set<std::int64_t> batches_;
};

}  // namespace shellcube::node
