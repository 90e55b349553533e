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

// Lists each frame's rows without those that it excludes: `left` is whose frame they are in.
Pairs WithExclusion(pb::Frame::Exclusion exclusion, const Ranges& frames,
                    const Partitions& partitions);

}  // namespace shellcube::query::relation
