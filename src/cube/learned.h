// Builds and merges learned cuboids: see docs/cubes.md.
//
// A cuboid's cells are the sum of those in its fragment's files. Each file says how many facts it
// counts, so a cuboid that has missed any is never read.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "cube/file.h"
#include "proto/layout.pb.h"
#include "proto/state.pb.h"
#include "query/slice.h"

namespace shellcube::cube {

// Both are far above the numbers of a layout's groups and of their fragments.
inline constexpr std::uint32_t kFirstLearnedId = 1 << 16;
inline constexpr std::uint32_t kFirstLearnedFragment = 1 << 10;

inline bool IsLearned(const pb::ShardKey& key) {
  return key.kind() == pb::SHARD_KIND_CUBE && key.id() >= kFirstLearnedFragment;
}

std::set<std::uint32_t> LearnedFragments(const pb::Layout& layout);

// A fragment's files, over what the layout says of its cuboids. Both are 0 if it has none.
struct Growth {
  double cells = 0;  // Of its largest file.
  double bytes = 0;
};
std::map<std::uint32_t, Growth> GrowthOfFragments(const pb::Table& table);
pb::LearnedCuboid Grown(pb::LearnedCuboid cuboid, Growth growth);

// A piece with the slices' cells of each of `cuboids`. It is one scan for each, of only its
// columns. A piece that removes lacks the states that can't be taken back: minima, maxima, and sums
// of doubles that aren't finite. Requires: the slices have rows.
Result<Piece> ScanPiece(const pb::TableSchema& schema,
                        std::span<const pb::LearnedCuboid* const> cuboids,
                        std::span<const std::shared_ptr<const query::Slice>> slices, Sign sign,
                        const std::atomic<bool>& cancelled);

// What the layout must say once such a piece has been merged in.
void ForgetExtremes(pb::Layout& layout);

struct MergeOptions {
  // Then cells are sorted, and those whose facts were all removed are gone.
  bool is_last_step = true;
  std::optional<std::uint64_t> whole_facts;  // A cuboid that doesn't count just these is left out.
};

// Keeps only the cuboids that `layout` has, each with the states that all its inputs have.
// Damaged input is code::kCorrupt.
Result<Piece> MergeLearned(std::span<const Bytes> files, const pb::Layout& layout,
                           const MergeOptions& options);

}  // namespace shellcube::cube
