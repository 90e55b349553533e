// Builds and merges learned cuboids: see docs/internals/cubes.md.
//
// A cuboid's cells are the sum of those in its fragment's files. Each file says how many facts it
// counts, so a cuboid that has missed any is never read.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "cube/file.h"
#include "cube/kinds.h"
#include "cube/size_limits.h"
#include "proto/layout.pb.h"
#include "proto/state.pb.h"
#include "query/slice.h"

namespace shellcube::cube {

// A fragment's files, over what the layout says of its cuboids. Both are 0 if it has none.
struct Growth {
  double cells = 0;  // Of its largest file.
  double bytes = 0;
};
std::map<std::uint32_t, Growth> GrowthOfFragments(const pb::Table& table);
pb::LearnedCuboid Grown(pb::LearnedCuboid cuboid, Growth growth);

using Slices = std::span<const std::shared_ptr<const query::Slice>>;

struct ScanOptions {
  // A piece that removes lacks the states that can't be taken back: minima, maxima, and sums of
  // doubles that aren't finite.
  Sign sign = Sign::kAdd;
  BuildMemory memory;
  std::uint64_t reserved_bytes = memory.bytes();  // From ScanBytes.
};

// What to reserve for ScanPiece: `share_bytes`, unless all the slices need less or one needs more.
// It trusts no estimate, and allows for a cell for each fact.
std::uint64_t ScanBytes(const pb::LearnedCuboid& cuboid, Slices slices, std::uint64_t share_bytes);

// A list of the cuboid's cells in the first slices, which it takes off `slices`. That is all of
// them, unless the piece would be large. It reads only the cuboid's columns. It may give the cuboid
// up. Requires: there is a slice, and each has rows.
Result<Piece> ScanPiece(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                        Slices& slices, const ScanOptions& options,
                        const std::atomic<bool>& cancelled);

// What the layout must say once such a piece has been merged in.
void ForgetExtremes(pb::LearnedCuboid& cuboid);

struct MergeOptions {
  bool is_last_step = true;                  // Then cells whose facts were all removed are gone.
  std::optional<std::uint64_t> whole_facts;  // A cuboid that doesn't count just these is left out.
  BuildMemory memory;
};

// Makes a cube file from such files and from lists (cube/cell_list.h) that had the same schema. It
// keeps only the cuboids that `layout` has, each with the states that all its inputs have.
// One that passes a limit of cube/size_limits.h is given up, as is one that any of the files has
// given up. Damaged input is code::kCorrupt.
Result<Piece> MergeLearned(const pb::TableSchema& schema, const pb::Layout& layout,
                           std::span<const Bytes> inputs, const MergeOptions& options);

}  // namespace shellcube::cube
