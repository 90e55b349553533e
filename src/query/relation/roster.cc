#include "query/relation/roster.h"

#include <hwy/contrib/sort/vqsort.h>

#include <array>
#include <ranges>
#include <set>

#include "fragment/facts.h"
#include "query/relation/bundles.h"
#include "query/scan/slice_range.h"

namespace shellcube::query::relation {
namespace {

using Ids = Array<std::int64_t>;

// Where each of `some` is in `all`, or else all.size(). Both ascend, and only `some` has repeats.
Indexes PlacesIn(const Ids& all, const Ids& some) {
  if (all.data() == some.data() && all.size() == some.size()) return Iota(all.size());
  Indexes places(some.size());
  // Each step of a merge waits for the one before, so several merges run side by side.
  constexpr std::size_t kMerges = 4;
  struct Cursor {
    std::size_t in_all;
    std::size_t in_some;
    std::size_t end;
  };
  std::array<Cursor, kMerges> cursors{};
  for (std::size_t i = 0; i < kMerges; ++i) {
    const std::size_t first = some.size() * i / kMerges;
    const std::size_t end = some.size() * (i + 1) / kMerges;
    const std::size_t found =
        first == end ? 0 : std::ranges::lower_bound(all, some[first]) - all.begin();
    cursors[i] = {.in_all = found, .in_some = first, .end = end};
  }
  const std::int64_t* many = all.data();
  const std::int64_t* few = some.data();
  std::uint32_t* __restrict out = places.data();
  const std::size_t absent = all.size();
  const auto step = [=](Cursor& at) {
    const std::int64_t a = many[at.in_all];
    const std::int64_t b = few[at.in_some];
    out[at.in_some] = a == b ? at.in_all : absent;
    at.in_some += a >= b ? 1 : 0;
    at.in_all += a < b ? 1 : 0;
  };
  const auto steps_left = [=](const Cursor& at) {
    return std::min(absent - at.in_all, at.end - at.in_some);
  };
  while (const std::size_t steps = std::ranges::min(cursors | std::views::transform(steps_left))) {
    auto [a, b, c, d] = cursors;
    for (std::size_t i = 0; i < steps; ++i) {
      step(a);
      step(b);
      step(c);
      step(d);
    }
    cursors = {a, b, c, d};
  }
  for (Cursor at : cursors) {
    while (steps_left(at) != 0) step(at);
    std::fill(out + at.in_some, out + at.end, absent);
  }
  return places;
}

Ids United(const Ids& all, const Ids& more) {
  Ids united(all.size() + more.size());
  std::ranges::set_union(all, more, united.begin());
  return united;
}

// A part, and its ids.
using Listing = std::pair<Roster::Part, Ids>;

Result<Listing> ListingOf(const Slice& slice) {
  if (std::ranges::any_of(slice.parts(), [](const Slice::Part& part) { return !part.Places(); })) {
    return Fail(code::kProtocol, "a cuboid's steps read a table that has no entity");
  }
  const std::span numbers = slice.numbers_by_id();
  const Ids ids(numbers.size());
  std::ranges::transform(numbers, ids.begin(),
                         [all = slice.entities().values.data()](auto at) { return all[at]; });
  return Listing{{.slice = &slice}, ids};
}

// Puts the places of the slice's ids in the order of its own numbers.
Indexes ByNumber(const Slice& slice, const Indexes& places, std::uint32_t absent) {
  const Indexes by_number(slice.entities().size(), absent);
  for (const auto [number, place] : std::views::zip(slice.numbers_by_id(), places)) {
    by_number[number] = place;
  }
  return by_number;
}

Listing ListingOf(const StepPlan& values, SliceId id) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  const auto hash_of = [](std::uint64_t word) { return word >> 32; };
  const auto first = std::ranges::lower_bound(values.by_hash, scan::StartOf(id), {}, hash_of);
  const auto end = std::ranges::upper_bound(values.by_hash, scan::LastOf(id), {}, hash_of);
  WorkVector<hwy::uint128_t> keys;
  for (const std::uint32_t row : std::span(first, end)) {
    keys.push_back({.lo = row, .hi = values.message->values().entities(row) ^ kSign});
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  const Listing listing{{.columns = values.values, .rows = Indexes(keys.size())}, Ids(keys.size())};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    listing.first.rows[i] = keys[i].lo;
    listing.second[i] = static_cast<std::int64_t>(keys[i].hi ^ kSign);
  }
  return listing;
}

Listing ListingOf(const ReturnedRows::Side& side) {
  return {{.columns = side.columns, .rows = Iota(side.ids.size())}, side.ids};
}

// Origins that between them list every entity that the last step can have rows for. Of an inner
// join's two sides it takes the one with fewer ids.
std::set<std::size_t> Anchors(const Plan& plan, std::span<const std::vector<Listing>> listings) {
  using Origins = std::set<std::size_t>;
  const auto count = [&](const Origins& origins) {
    std::size_t ids = 0;
    for (const std::size_t origin : origins) {
      for (const Listing& listing : listings[origin]) ids += listing.second.size();
    }
    return ids;
  };
  const auto numbers = std::views::iota(0UZ, listings.size());
  const Origins all(numbers.begin(), numbers.end());
  std::vector<Origins> anchors;
  for (const StepPlan& step : plan.steps()) {
    const Needs needs = NeedsOf(*step.message);
    Origins own = step.readers == 0       ? Origins()
                  : step.is_source()      ? Origins{step.origin}
                  : needs == Needs::kNone ? all
                                          : anchors[step.input(0)];
    for (const std::size_t input : step.message->inputs() | std::views::drop(1)) {
      if (needs == Needs::kAny) own.insert(anchors[input].begin(), anchors[input].end());
      if (needs == Needs::kBoth && count(anchors[input]) < count(own)) own = anchors[input];
    }
    anchors.push_back(std::move(own));
  }
  return anchors.back();
}

}  // namespace

Result<Roster> Roster::Of(const Plan& plan, const Sources& sources) {
  if (sources.slices.size() != plan.sources()) {
    return Fail(code::kProtocol, "a cuboid's steps read tables that its request doesn't bring");
  }
  std::vector<std::vector<Listing>> listings(plan.origins());
  for (const auto& [index, step] : std::views::enumerate(plan.steps())) {
    if (step.readers == 0 || !step.is_source() || !listings[step.origin].empty()) continue;
    if (step.message->has_values()) {
      const bool is_returned =
          sources.returned != nullptr && sources.returned->sides.contains(index);
      listings[step.origin].push_back(is_returned ? ListingOf(sources.returned->sides.at(index))
                                                  : ListingOf(step, sources.id));
      continue;
    }
    for (const auto& slice : sources.slices[step.origin]) {
      listings[step.origin].push_back(SC_TRY(ListingOf(*slice)));
    }
  }
  Roster roster{.ids = Ids(0)};
  for (const std::size_t origin : Anchors(plan, listings)) {
    for (const auto& [part, all] : listings[origin]) {
      const bool is_whole = part.slice != nullptr && part.slice->id() == sources.id;
      if (is_whole && roster.ids.size() == 0) {
        roster.ids = all;
        continue;
      }
      const Indexes places = PlacesIn(roster.ids, all);
      const Indexes new_ones = Where(all.size(), [&](std::uint32_t i) {
        return places[i] == roster.ids.size() && (i == 0 || all[i] != all[i - 1]) &&
               (is_whole || fragment::SliceHolds(sources.id, all[i]));
      });
      if (new_ones.size() != 0) roster.ids = United(roster.ids, Take(all, new_ones));
    }
  }
  for (std::vector<Listing>& of_origin : listings) {
    std::vector<Part>& parts = roster.parts.emplace_back();
    for (auto& [part, ids] : of_origin) {
      part.numbers = PlacesIn(roster.ids, std::exchange(ids, {}));
      if (part.slice != nullptr)
        part.numbers = ByNumber(*part.slice, part.numbers, roster.ids.size());
      parts.push_back(std::move(part));
    }
  }
  return roster;
}

}  // namespace shellcube::query::relation
