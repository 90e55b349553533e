// Finds the rows in each row's window frame.
#pragma once

#include "proto/relation.pb.h"
#include "query/relation/sort.h"

namespace shellcube::query::relation {

// A window's rows, once they are sorted.
struct Partitions {
  explicit Partitions(Sorted from)
      : sorted(std::move(from)), ranges(sorted.partitions.ranges), peers(sorted.peers.ranges) {}

  [[nodiscard]] std::size_t rows() const { return sorted.peers.of_row.size(); }

  Sorted sorted;
  Ranges ranges;
  Ranges peers;
};

// Before its exclusion. `key` is the window's last sort key, in the rows' first order.
Ranges FramesOf(const pb::Frame& frame, const Partitions& partitions, const Key& key,
                bool is_double);

// Lists each frame's rows without those that it excludes: `left` is which frame they are in. The
// frames are those of the rows from `first` on.
Pairs WithExclusion(pb::Frame::Exclusion exclusion, const Ranges& frames, std::size_t first,
                    const Partitions& partitions);

}  // namespace shellcube::query::relation
