#include "query/relation/frames.h"

#include <cmath>

#include "query/expression/functions.h"

namespace shellcube::query::relation {
namespace {

using pb::Frame;

struct Offset {
  std::int64_t value;
  std::int64_t months;
  bool is_of_dates;
};

// The value that lies `offset` after `value` in the key's order.
Int128 Shifted(std::int64_t value, Offset offset, bool descending, bool is_double) {
  const std::int64_t sign = descending ? -1 : 1;
  if (offset.is_of_dates && !IsDate(value)) return value;  // It is infinite.
  if (!is_double && offset.months != 0) {
    const std::int64_t months = sign * offset.months;
    // A date that leaves the calendar passes all the others.
    if (IsDate(value))
      value = AddMonths(value, months).value_or(months < 0 ? kFirstDate - 1 : kLastDate + 1);
  }
  if (!is_double) return value + (Int128{offset.value} * sign);
  const double base = DecodeDouble(value);
  const double step = DecodeDouble(offset.value) * static_cast<double>(sign);
  // As in PostgreSQL, opposite infinities reach every number. Adding 0 leaves no -0.
  return EncodeDouble(std::isinf(step) && !std::isnan(base) ? step : base + step + 0.0);
}

// For each row, the first whose key is at, or with `is_end` beyond, `offset` from its own.
void FindByKey(Offset offset, bool is_end, const Partitions& partitions, const Key& key,
               bool is_double, const Indexes& edges) {
  const Field field = Take(key.field, partitions.sorted.order);
  const Indexes& of_peers = is_end ? partitions.peers.ends : partitions.peers.begins;
  for (std::size_t i = 0; i < partitions.ranges.size(); ++i) {
    std::uint32_t edge = partitions.ranges.begins[i];
    const std::uint32_t end = partitions.ranges.ends[i];
    for (std::uint32_t row = edge; row < end; ++row) {
      if (field.IsNull(row)) {
        edges[row] = edge = of_peers[partitions.sorted.peers.of_row[row]];
        continue;
      }
      const Int128 bound = Shifted(field.values[row], offset, key.descending, is_double);
      const auto is_before = [&](std::uint32_t other) {
        if (field.IsNull(other)) return key.nulls_first;
        const std::int64_t value = field.values[other];
        return value == bound ? is_end : (value < bound) != key.descending;
      };
      while (edge < end && is_before(edge)) ++edge;
      edges[row] = edge;
    }
  }
}

Indexes EdgesOf(const Frame& frame, bool is_end, const Partitions& partitions, const Key& key,
                bool is_double) {
  const Indexes& partition_of = partitions.sorted.partitions.of_row;
  const Indexes& peers_of = partitions.sorted.peers.of_row;
  if (!(is_end ? frame.has_end() : frame.has_start())) {
    return Take(is_end ? partitions.ranges.ends : partitions.ranges.begins, partition_of);
  }
  const Offset offset = is_end ? Offset{frame.end(), frame.end_months(), frame.is_of_dates()}
                               : Offset{frame.start(), frame.start_months(), frame.is_of_dates()};
  if (offset.value == 0 && offset.months == 0 && frame.unit() != Frame::ROWS) {
    return Take(is_end ? partitions.peers.ends : partitions.peers.begins, peers_of);
  }
  Indexes edges(partitions.rows());
  if (frame.unit() == Frame::RANGE) {
    FindByKey(offset, is_end, partitions, key, is_double, edges);
    return edges;
  }
  constexpr std::int64_t kFar = kMostRows;
  const std::int64_t step = std::clamp(offset.value, -kFar, kFar) + (is_end ? 1 : 0);
  const auto groups = std::ssize(partitions.peers);
  for (std::int64_t row = 0; row < std::ssize(edges); ++row) {
    std::int64_t edge = row + step;
    if (frame.unit() == Frame::GROUPS) {
      const std::int64_t group = std::max<std::int64_t>(peers_of[row] + step, 0);
      edge = group < groups ? partitions.peers.begins[group] : kFar;
    }
    edges[row] = std::clamp<std::int64_t>(edge, partitions.ranges.begins[partition_of[row]],
                                          partitions.ranges.ends[partition_of[row]]);
  }
  return edges;
}

}  // namespace

Ranges FramesOf(const Frame& frame, const Partitions& partitions, const Key& key, bool is_double) {
  Ranges frames{EdgesOf(frame, false, partitions, key, is_double),
                EdgesOf(frame, true, partitions, key, is_double)};
  std::ranges::transform(frames.begins, frames.ends, frames.ends.begin(), std::ranges::max);
  return frames;
}

Pairs WithExclusion(Frame::Exclusion exclusion, const Ranges& frames, std::size_t first,
                    const Partitions& partitions) {
  const Pairs all = Pairs::Of(frames, frames.TotalRows());
  const Indexes& peers_of = partitions.sorted.peers.of_row;
  const Indexes kept = Where(all.size(), [&](std::uint32_t i) {
    const std::size_t own = first + all.left[i];
    if (own == all.right[i]) return exclusion == Frame::TIES;
    return exclusion == Frame::CURRENT_ROW || peers_of[own] != peers_of[all.right[i]];
  });
  return {Take(all.left, kept), Take(all.right, kept)};
}

}  // namespace shellcube::query::relation
