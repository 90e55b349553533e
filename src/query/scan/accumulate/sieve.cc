#include "query/scan/accumulate/sieve.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>

#include "fragment/fetch_queue.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/accumulate/sieve.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/scan/accumulate/by_group-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// One comparison sets a row against a whole vector of its group's edges. The stride is known at
// compile time unless kStride is 0.
template <std::size_t kStride>
HWY_INLINE void PlaceEachRow(const scan::SieveEdges& edges, const scan::Groups& groups,
                             const std::int64_t* values, std::uint32_t* HWY_RESTRICT places) {
  const hn::CappedTag<std::int64_t, kStride == 0 ? 8 : kStride> d;
  const std::size_t stride = kStride == 0 ? edges.stride : kStride;
  const std::int64_t* by_group = edges.by_group.data();
  const std::uint32_t* ids = groups.ids;
  for (std::size_t first = 0; first < groups.rows; first += 512) {
    fragment::FetchSome();
    const std::size_t end = std::min(first + 512, groups.rows);
#pragma GCC unroll 4
    for (std::size_t row = first; row < end; ++row) {
      const std::size_t group = ids == nullptr ? 0 : ids[row];
      const auto value = hn::Set(d, values[row]);
      std::size_t place = group * (stride + 2);
      for (std::size_t at = 0; at < stride; at += hn::Lanes(d)) {
        place += hn::CountTrue(d, hn::Lt(hn::LoadU(d, by_group + (group * stride) + at), value));
      }
      places[row] = place;
    }
  }
}

// One comparison sets a vector of rows against one edge of each row's group.
template <std::size_t kPairs>
HWY_INLINE void PlaceVectors(const scan::SieveEdges& edges, const scan::Groups& groups,
                             const std::int64_t* values, std::uint32_t* HWY_RESTRICT places) {
  constexpr std::size_t kVectors = 4;
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kPlaces;
  const Ints stretches = Int(static_cast<std::int64_t>(edges.stride) + 2);
  const std::span<const std::int64_t> by_edge = edges.by_edge;
  const std::uint32_t* ids = groups.ids;
  for (std::size_t row = 0, rows = groups.rows; row < rows; row += kVectors * kLanes) {
    if (row % 1024 == 0) fragment::FetchSome();
    std::array<Ints, kVectors> own;    // NOLINT(*-member-init)
    std::array<Ints, kVectors> place;  // NOLINT(*-member-init)
    for (std::size_t i = 0; i < kVectors; ++i) {
      own[i] = LoadGroups(ids, row + (i * kLanes));
      place[i] = hn::Mul(own[i], stretches);
    }
    for (std::size_t at = 0; at < by_edge.size(); at += scan::SieveEdges::kFewGroups) {
      for (std::size_t i = 0; i < kVectors; ++i) {
        const Mask is_past = hn::Lt(OfGroups<kPairs>(&by_edge[at], own[i]),
                                    hn::LoadU(kInts, values + row + (i * kLanes)));
        place[i] = hn::MaskedAddOr(place[i], is_past, place[i], Int(1));
      }
    }
    for (std::size_t i = 0; i < kVectors; ++i) {
      hn::StoreU(hn::TruncateTo(kPlaces, hn::BitCast(kBits, place[i])), kPlaces,
                 places + row + (i * kLanes));
    }
  }
}

// A row's place is its group's first stretch, plus how many of the group's edges are below it.
void PlaceRows(const scan::SieveEdges& edges, const scan::Groups& groups,
               const std::int64_t* values, std::uint32_t* places) {
  if (groups.count <= kGroupsInAPair) return PlaceVectors<1>(edges, groups, values, places);
  if (groups.count <= 2 * kGroupsInAPair) return PlaceVectors<2>(edges, groups, values, places);
  if (edges.stride == 2) return PlaceEachRow<2>(edges, groups, values, places);
  if (edges.stride == 8) return PlaceEachRow<8>(edges, groups, values, places);
  PlaceEachRow<0>(edges, groups, values, places);
}

// Bits past `rows` are clear.
void MarkOdd(const std::uint32_t* places, std::size_t rows, Word* bits) {
  constexpr fragment::HWY_NAMESPACE::Lanes<std::uint32_t> d;
  for (std::size_t first = 0; first < rows; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto is_odd = hn::TestBit(hn::LoadU(d, places + first + lane), hn::Set(d, 1));
      word |= fragment::HWY_NAMESPACE::WordFromMask(d, is_odd) << lane;
    }
    bits[first / 64] = word;
  }
  bits[(rows - 1) / 64] &= ~Word{0} >> (-rows % 64);
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(PlaceRows);
HWY_EXPORT(MarkOdd);

using Limits = std::numeric_limits<std::int64_t>;

}  // namespace

namespace scan {

SievePlan::SievePlan(const pb::Guide& guide) {
  edges_.reserve(guide.groups_size());
  std::span<const std::int64_t> rest = guide.edges();
  for (const auto [hash, size] : std::views::zip(guide.groups(), guide.sizes())) {
    edges_.emplace(hash, rest.first(size));
    rest = rest.subspan(size);
    most_edges_ = std::max<std::size_t>(most_edges_, size);
  }
}

std::span<const std::int64_t> SievePlan::EdgesOf(std::uint64_t group_hash) const {
  static constexpr std::array kWhole{Limits::min()};
  const auto found = edges_.find(group_hash);
  return found == edges_.end() ? kWhole : found->second;
}

Sieve::Sieve(const SievePlan& plan) : plan_(&plan) {
  edges_.stride = plan.most_edges() <= 2 ? 2 : (plan.most_edges() + 7) / 8 * 8;
  edges_.by_edge.resize(plan.most_edges() * SieveEdges::kFewGroups, Limits::max());
}

void Sieve::AddGroups(std::span<const std::uint64_t> hashes) {
  std::size_t group = groups();
  edges_.by_group.resize((group + hashes.size()) * edges_.stride, Limits::max());
  for (const std::uint64_t hash : hashes) {
    const std::span<const std::int64_t> own = plan_->EdgesOf(hash);
    std::ranges::copy(own, &edges_.by_group[group * edges_.stride]);
    for (std::size_t i = 0; group < SieveEdges::kFewGroups && i < own.size(); ++i) {
      edges_.by_edge[(i * SieveEdges::kFewGroups) + group] = own[i];
    }
    ++group;
  }
}

Sieve::Passed Sieve::Add(const Groups& groups, const std::int64_t* values,
                         std::span<const std::uint16_t> blanks) {
  auto* places = Take<std::uint32_t>(groups.rows);
  HWY_DYNAMIC_DISPATCH(PlaceRows)(edges_, groups, values, places);
  for (const std::size_t row : blanks) places[row] = stretches() - 1;
  counts_.Count({.ids = places, .rows = groups.rows, .count = groups.count * stretches()});

  Word* within = Take<Word>(fragment::WordsFor(groups.rows));
  HWY_DYNAMIC_DISPATCH(MarkOdd)(places, groups.rows, within);
  for (const std::size_t row : blanks) within[row / 64] ^= Word{1} << (row % 64);
  const std::span<const std::uint16_t> rows = ListBits(within, groups.rows);
  auto* kept = Take<std::int64_t>(rows.size());
  std::ranges::transform(rows, kept, [values](std::size_t row) { return values[row]; });
  return {.groups = groups.At(rows), .values = kept};
}

void Sieve::PutGapsIn(std::span<ValueBag> bags) const {
  const auto counts = counts_.Of<std::int64_t>(0, groups() * stretches());
  for (std::size_t group = 0; group < groups(); ++group) {
    const std::int64_t* edges = &edges_.by_group[group * edges_.stride];
    for (std::size_t stretch = 0; stretch <= edges_.stride; stretch += 2) {
      const std::int64_t count = counts[(group * stretches()) + stretch];
      if (count == 0) continue;
      bags[group].gaps.push_back({.low = stretch == 0 ? Limits::min() : edges[stretch - 1] + 1,
                                  .high = stretch == edges_.stride ? Limits::max() : edges[stretch],
                                  .count = count});
    }
  }
}

}  // namespace scan
}  // namespace shellcube::query
#endif
