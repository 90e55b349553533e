// Chooses the cuboids that would save a log's queries the most CPU time for their cost. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "cube/size_limits.h"
#include "fragment/facts.h"
#include "proto/shapes.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

struct ChoiceOptions {
  std::size_t nodes = 1;    // That share a build.
  std::size_t threads = 1;  // Of them all.
  // Spends no more on new cuboids than all that are useful would have saved the log's requests.
  bool must_pay = false;
  BuildMemory memory;  // Of the node that has least.
};

struct NewCuboid {
  pb::LearnedCuboid cuboid;  // With no id or fragment, and with estimates of its size.
  double build_ns = 0;       // For each of the table's facts.
  double merge_ns = 0;       // The part of that which falls on its fragment's builder.
};

struct Choice {
  std::vector<NewCuboid> added;  // The most useful for its cost comes first.
  std::vector<std::uint32_t> dropped;
  bool drops_waste = false;  // Those are unusable, or cost enough to be dropped for that alone.
  // The shares of the log's scanning that the table's cubes spare now, and would spare then.
  double saved_before = 0;
  double saved_after = 0;
};

// The same arguments give the same choice. A cuboid that is built gives way only to a clearly
// better one. Requires: `sample` came from fragment::Concatenate(table.schema(), ...), and has
// rows.
Choice ChooseCuboids(const pb::Table& table, const pb::Shapes& shapes,
                     const fragment::Facts& sample, const ChoiceOptions& options);

// Adds the cuboids, with new ids, each to the least burdened of that many fragments. Only the
// `spread` that had least get any. Requires: they are of one kind.
void AddCuboids(std::span<const NewCuboid> added, std::size_t fragments, pb::Layout& layout,
                std::size_t spread = std::numeric_limits<std::size_t>::max());

// Whether a cuboid with these levels has all those of one that was given up, and so at least its
// cells.
bool IsOversized(std::span<const std::uint32_t> levels, const pb::Layout& layout);
void NoteOversized(std::span<const std::uint32_t> levels, pb::Layout& layout);

}  // namespace shellcube::cube
