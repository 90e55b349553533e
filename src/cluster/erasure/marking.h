// Takes facts out of a table by marking them. No run is written: cluster/erasure/purge.h does
// that.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/catalog/change.h"

namespace shellcube::cluster {

struct Marking {
  pb::RowDrop rows;         // Empty if no file can have anything of them.
  std::uint64_t facts = 0;  // That the table loses.
  // The cube fragments that change, each with all its files. Nothing, if the cubes are given up.
  std::optional<std::vector<pb::Shard>> cubes;

  void ApplyTo(pb::Table& table) const;
};

// Counts the facts among `rows`, and writes the cubes without them if there is room.
// Requires: `change` has the table's TABLE_LOCK_REWRITE.
Result<Marking> PrepareMarking(net::Network& network, const Change& change, const pb::Table& table,
                               const pb::RowDrop& rows);

}  // namespace shellcube::cluster
