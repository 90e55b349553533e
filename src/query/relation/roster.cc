#include "query/relation/roster.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

#include "fragment/facts.h"

namespace shellcube::query::relation {
namespace {

using Ids = Array<std::int64_t>;

// Both ascend, and only `more` may have repeats.
Ids United(const Ids& all, const Ids& more) {
  if (std::ranges::equal(all, more)) return all;
  Ids united(all.size() + more.size());
  std::size_t a = 0;
  std::size_t b = 0;
  std::int64_t* out = united.data();
  while (a < all.size() && b < more.size()) {
    const std::int64_t least = *out++ = std::min(all[a], more[b]);
    a += all[a] == least ? 1 : 0;
    b += more[b] == least ? 1 : 0;
  }
  out = std::copy(more.begin() + b, more.end(), std::copy(all.begin() + a, all.end(), out));
  united.Shrink(std::unique(united.begin(), out) - united.begin());
  return united;
}

// Requires: both ascend, and `all` has each of `some`.
Indexes PlacesIn(const Ids& all, const Ids& some) {
  if (std::ranges::equal(all, some)) return Iota(all.size());
  Indexes places(some.size());
  for (std::size_t a = 0, b = 0; b < some.size();) {
    places[b] = a;
    const std::size_t is_found = all[a] == some[b] ? 1 : 0;
    b += is_found;
    a += 1 - is_found;
  }
  return places;
}

// Some entities or rows, in the order of their ids.
struct Members {
  Indexes positions;
  Ids ids;
};

Members MembersOf(const Slice& slice, SliceId id) {
  const std::vector<std::int64_t>& ids = slice.entities().values;
  Members members{Indexes(0), Ids(ids.size())};
  std::ranges::copy(slice.EntitiesById(), members.positions.Grow(ids.size()));
  if (slice.id() != id) {
    const Indexes& all = members.positions;
    members.positions =
        Take(all, Where(all.size(), [&](auto i) { return fragment::SliceHolds(id, ids[all[i]]); }));
  }
  members.ids.Shrink(members.positions.size());
  std::ranges::transform(members.positions, members.ids.begin(), [&](auto at) { return ids[at]; });
  return members;
}

Members MembersOf(const StepPlan& values, SliceId id) {
  const int depth = std::bit_width(std::to_underlying(id)) - 1;
  const auto slice_of = [depth](std::uint64_t word) {
    return (word >> 32 | 1UL << 32) >> (32 - depth);
  };
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  std::vector<hwy::uint128_t> keys;
  for (const std::uint64_t word : std::ranges::equal_range(
           values.by_hash, std::uint64_t{std::to_underlying(id)}, {}, slice_of)) {
    const std::uint32_t row = word;
    keys.push_back({.lo = row, .hi = values.message->values().entities(row) ^ kSign});
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  const Members members{Indexes(keys.size()), Ids(keys.size())};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    members.positions[i] = keys[i].lo;
    members.ids[i] = static_cast<std::int64_t>(keys[i].hi ^ kSign);
  }
  return members;
}

}  // namespace

Result<Roster> Roster::Of(const Plan& plan, const Sources& sources) {
  if (sources.slices.size() != plan.sources() || std::to_underlying(sources.id) == 0) {
    return Fail(code::kProtocol, "a cuboid's steps read tables that its request doesn't bring");
  }
  Roster roster{.ids = Ids(0)};
  roster.held.resize(plan.sources());
  roster.listed.resize(plan.steps().size());
  std::vector<std::vector<Members>> of_source(plan.sources());
  std::vector<Members> of_step(plan.steps().size());
  for (std::size_t index = 0; index < of_step.size(); ++index) {
    const StepPlan& step = plan.steps()[index];
    if (step.readers == 0 || !step.is_source()) continue;
    if (step.message->has_values()) {
      of_step[index] = MembersOf(step, sources.id);
      roster.ids = United(roster.ids, of_step[index].ids);
    } else if (of_source[step.source].empty()) {
      for (const auto& slice : sources.slices[step.source]) {
        if (slice->rows() != 0 && slice->entities().size() == 0) {
          return Fail(code::kProtocol, "a cuboid's steps read a table that has no entity");
        }
        const Members& members = of_source[step.source].emplace_back(MembersOf(*slice, sources.id));
        roster.ids = United(roster.ids, members.ids);
      }
    }
  }
  for (std::size_t source = 0; source < of_source.size(); ++source) {
    for (std::size_t i = 0; i < of_source[source].size(); ++i) {
      const Members& members = of_source[source][i];
      const Slice& slice = *sources.slices[source][i];
      const Indexes places = PlacesIn(roster.ids, members.ids);
      const Indexes numbers(slice.entities().size(), roster.ids.size());
      for (std::size_t k = 0; k < places.size(); ++k) numbers[members.positions[k]] = places[k];
      roster.held[source].push_back({&slice, numbers});
    }
  }
  for (std::size_t index = 0; index < of_step.size(); ++index) {
    const Members& members = of_step[index];
    if (members.ids) roster.listed[index] = {members.positions, PlacesIn(roster.ids, members.ids)};
  }
  return roster;
}

}  // namespace shellcube::query::relation
