#include "query/scan/accumulate/entity_lists.h"

#include <algorithm>

#include "base/work.h"
#include "fragment/fetch_queue.h"
#include "query/scan/kernels.h"

namespace shellcube::query::scan {

void EntityLists::Open(std::span<const std::uint32_t> starts) {
  starts_ = starts;
  if (room_ <= starts.back()) {
    const std::size_t room = starts.back() + (starts.back() / 8) + 1;  // Slices differ a little.
    Checkpoint(room * sizeof(std::uint32_t));
    room_ = room;
    groups_ = std::make_unique_for_overwrite<std::uint32_t[]>(room_);  // NOLINT(*-avoid-c-arrays)
  }
  ends_.resize(starts.size() - 1);
  std::ranges::transform(starts.first(ends_.size()), ends_.begin(), [](std::uint32_t start) {
    return End{.next = start, .last_group = kUnnumbered};
  });
}

void EntityLists::Add(const std::uint32_t* groups, const std::uint32_t* entities,
                      std::size_t rows) {
  End* ends = ends_.data();
  std::uint32_t* lists = groups_.get();
  const auto add = [=](std::size_t row) {
    const std::uint32_t group = groups[row];
    End& end = ends[entities[row]];
    const End before = end;
    lists[before.next] = group;
    end = {.next = before.next + (before.last_group != group ? 1 : 0), .last_group = group};
  };
  // Neighbours often share an entity, and would wait for one another. Distant rows seldom do.
  constexpr std::size_t kWays = 4;
  const std::size_t part = rows / kWays;
  for (std::size_t row = 0; row < part; ++row) {
    if (row % 128 == 0) fragment::FetchSome();
#pragma GCC unroll 4
    for (std::size_t way = 0; way < kWays; ++way) add((way * part) + row);
  }
  for (std::size_t row = kWays * part; row < rows; ++row) add(row);
}

void EntityLists::Count(std::span<std::int64_t> counts) {
  struct Seen {
    std::uint32_t entity = kUnnumbered;
    std::uint32_t count = 0;
  };
  WorkVector<Seen> groups(counts.size());
  Seen* seen = groups.data();
  const std::uint32_t* lists = groups_.get();
  for (std::uint32_t entity = 0; entity < ends_.size(); ++entity) {
    for (std::uint32_t at = starts_[entity], end = ends_[entity].next; at < end; ++at) {
      Seen& group = seen[lists[at]];
      group = {.entity = entity, .count = group.count + (group.entity != entity ? 1 : 0)};
    }
  }
  for (std::size_t group = 0; group < counts.size(); ++group) counts[group] += seen[group].count;
  starts_ = {};
}

}  // namespace shellcube::query::scan
