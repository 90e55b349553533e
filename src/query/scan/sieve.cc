#include "query/scan/sieve.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>

#include "fragment/fetch_queue.h"
#include "query/vector_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/sieve.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// One comparison sets a row against a whole vector of its group's edges. `stride` is known at
// compile time unless kStride is 0.
template <std::size_t kStride>
HWY_INLINE void PlaceEachRow(const std::uint32_t* ids, std::span<const std::int64_t> values,
                             const std::int64_t* edges, std::size_t stride,
                             std::uint32_t* HWY_RESTRICT places) {
  const hn::CappedTag<std::int64_t, kStride == 0 ? 8 : kStride> d;
  if (kStride != 0) stride = kStride;
  for (std::size_t first = 0; first < values.size(); first += 512) {
    fragment::FetchSome();
    const std::size_t end = std::min(first + 512, values.size());
#pragma GCC unroll 4
    for (std::size_t row = first; row < end; ++row) {
      const std::size_t group = ids[row];
      const auto value = hn::Set(d, values[row]);
      std::size_t place = group * (stride + 2);
      for (std::size_t at = 0; at < stride; at += hn::Lanes(d)) {
        place += hn::CountTrue(d, hn::Lt(hn::LoadU(d, edges + (group * stride) + at), value));
      }
      places[row] = place;
    }
  }
}

void PlaceRows(const std::uint32_t* ids, std::span<const std::int64_t> values,
               const std::int64_t* edges, std::size_t stride, std::uint32_t* places) {
  if (stride == 2) return PlaceEachRow<2>(ids, values, edges, stride, places);
  if (stride == 8) return PlaceEachRow<8>(ids, values, edges, stride, places);
  PlaceEachRow<0>(ids, values, edges, stride, places);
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

Sieve::Sieve(const SievePlan& plan)
    : plan_(&plan), stride_(plan.most_edges() <= 2 ? 2 : (plan.most_edges() + 7) / 8 * 8) {}

void Sieve::AddGroups(std::span<const std::uint64_t> hashes) {
  std::size_t next = edges_.size();
  edges_.resize(next + (stride_ * hashes.size()), Limits::max());
  for (const std::uint64_t hash : hashes) {
    std::ranges::copy(plan_->EdgesOf(hash), &edges_[next]);
    next += stride_;
  }
}

Sieve::Passed Sieve::Add(const Groups& groups, const std::int64_t* values) {
  const std::size_t rows = groups.rows;
  const std::size_t words = fragment::WordsFor(rows);
  const std::uint32_t* ids = groups.ids;
  if (ids == nullptr) {
    auto* zeros = Take<std::uint32_t>(rows);
    std::fill_n(zeros, rows, 0);
    ids = zeros;
  }
  auto* places = Take<std::uint32_t>(rows);
  HWY_DYNAMIC_DISPATCH(PlaceRows)(ids, {values, rows}, edges_.data(), stride_, places);
  counts_.Add({.ids = places, .rows = rows, .count = groups.count * stretches()}, nullptr, 1);

  Word* within = Take<Word>(words);
  HWY_DYNAMIC_DISPATCH(MarkOdd)(places, rows, within);
  auto* kept = Take<std::int64_t>(rows);
  return {.groups = groups.Where(within, KeepValues(values, within, words, kept)), .values = kept};
}

void Sieve::PutGapsIn(std::span<ValueBag> bags) const {
  for (std::size_t group = 0; group < groups(); ++group) {
    const std::int64_t* edges = &edges_[group * stride_];
    for (std::size_t stretch = 0; stretch <= stride_; stretch += 2) {
      const std::int64_t count = counts_.Of((group * stretches()) + stretch);
      if (count == 0) continue;
      bags[group].gaps.push_back({.low = stretch == 0 ? Limits::min() : edges[stretch - 1] + 1,
                                  .high = stretch == stride_ ? Limits::max() : edges[stretch],
                                  .count = count});
    }
  }
}

}  // namespace scan
}  // namespace shellcube::query
#endif
