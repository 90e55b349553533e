// Aggregates facts into the files of cube fragments.
//
// A load calls BuildPieces on each run's facts, and merges each fragment's pieces, in any order and
// through any tree, into one delta. Compaction merges deltas. An erasure merges them with pieces
// that take its rows away: see cube/subtraction.h.
// Any number of calls may run at once.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "cube/file.h"
#include "cube/size_limits.h"
#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::cube {

// One piece for each of layout.cube_fragments(), in the order of their ids. It is quickest for
// rows in a run's order, where neighbours share few cells. It gives up a group that passes
// MostCells. Requires: `facts` came from fragment::Concatenate with the table's schema, and has at
// most fragment::kMaxRunRows rows.
std::vector<Piece> BuildPieces(const pb::Layout& layout, const fragment::Facts& facts,
                               std::size_t threads = 1, Sign sign = Sign::kAdd);

enum class Form : std::uint8_t {
  kPiece,  // Only each group's finest cuboid: for what will be merged again before it is stored.
  kDelta,  // With the coarser cuboids, which make queries fast: for what is committed.
};

// Answers don't depend on how the inputs were divided. Damaged input is code::kCorrupt.
// The last merge of an erasure gives the table's `whole_facts`, and drops the cells that have none.
// It is kLacking if the cells count another number, or if a sum can't be taken away.
// A group that doesn't fit in `memory` is given up, as is one that any of the files has given up.
// Requires: at least one file, all of the same fragment of the same layout, in either form.
Result<Piece> Merge(std::span<const Bytes> files, Form form,
                    std::optional<std::uint64_t> whole_facts = std::nullopt,
                    BuildMemory memory = {});

}  // namespace shellcube::cube
