#include "fragment/arrangement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "fragment/numbers.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {
namespace {

// Smaller fragments let a query skip more, but it opens each column of each fragment, and reads
// each tile there apart. See journal/one-store.md.
std::size_t LeastFragmentRows(std::size_t rows, std::size_t tiles) {
  constexpr std::size_t kRowsOfATile = 1000;
  constexpr std::size_t kEnough = 1 << 15;
  return std::max(
      {kBlockRows, rows / 16, std::min(kEnough, std::max(kRowsOfATile * tiles, rows / 4))});
}

// Leaves the rows in their given order.
Arrangement Number(std::size_t rows, std::span<const std::int64_t> entities,
                   const NumberEntities& number) {
  Arrangement arranged{.order = std::vector<std::uint32_t>(rows)};
  std::ranges::iota(arranged.order, 0U);
  if (entities.empty()) return arranged;
  RunEntities& listed = arranged.entities;
  absl::flat_hash_map<std::int64_t, std::uint32_t> arrivals;
  arranged.numbers.reserve(rows);
  for (const std::int64_t id : entities) {
    const auto [found, is_new] = arrivals.try_emplace(id, listed.ids.size());
    if (is_new) listed.ids.push_back(id);
    arranged.numbers.push_back(found->second);
  }
  std::vector<std::uint32_t> by_arrival(listed.ids.size());
  std::ranges::sort(listed.ids);
  listed.numbers = number ? number(listed.ids) : Numbering().Add(listed.ids);
  for (std::size_t i = 0; i < listed.ids.size(); ++i) {
    by_arrival[arrivals[listed.ids[i]]] = listed.numbers[i];
  }
  LookUp(by_arrival.data(), arranged.numbers, arranged.numbers.data());
  arranged.tiles = (std::ranges::max(listed.numbers) / kTileEntities) + 1;
  return arranged;
}

// Stable. Requires: each row's key is below `keys`.
void SortBy(std::span<std::uint32_t> rows, std::size_t keys, auto key_of) {
  std::vector<std::uint32_t> next(keys + 1);
  std::vector<std::uint32_t> own(rows.size());
  std::ranges::transform(rows, own.begin(), key_of);
  for (const std::uint32_t key : own) ++next[key + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  const std::vector<std::uint32_t> before(rows.begin(), rows.end());
  for (std::size_t i = 0; i < before.size(); ++i) rows[next[own[i]]++] = before[i];
}

// Requires: the rows are in their fragments, and `numbers` is still in the given order.
void CutTiles(Arrangement& arranged) {
  std::vector<std::uint32_t>& numbers = arranged.numbers;
  const auto tile_of = [&](std::uint32_t row) { return numbers[row] / kTileEntities; };
  for (std::size_t begin = 0; const std::uint32_t end : arranged.fragment_ends) {
    const auto rows = std::span(arranged.order).first(end).subspan(std::exchange(begin, end));
    if (arranged.tiles > 1) SortBy(rows, arranged.tiles, tile_of);
    for (std::size_t tile = 1; tile < arranged.tiles; ++tile) {
      arranged.tile_ends.push_back(std::ranges::lower_bound(rows, tile, {}, tile_of) -
                                   rows.begin());
    }
    arranged.tile_ends.push_back(rows.size());
  }
  if (!numbers.empty()) Reorder(numbers, arranged.tiles * kTileEntities, arranged.order);
}

}  // namespace

Arrangement Arrange(std::size_t rows, std::span<const std::int64_t> entities,
                    const NumberEntities& number, std::span<const SplitDimension> split) {
  Arrangement arranged = Number(rows, entities, number);
  if (!split.empty()) {
    const HierarchyCodes& first = *split[0].codes;
    SortBy(arranged.order, 1UZ << first.bits(),
           [&](std::uint32_t row) { return first.codes[split[0].members[row]]; });
  }
  arranged.fragment_ends =
      SplitRows(split, LeastFragmentRows(rows, arranged.tiles), arranged.order);
  CutTiles(arranged);
  return arranged;
}

Arrangement Rearrange(std::span<const std::uint32_t> ends, std::span<const std::int64_t> entities,
                      const NumberEntities& number) {
  Arrangement arranged = Number(ends.back(), entities, number);
  const std::size_t least = LeastFragmentRows(ends.back(), arranged.tiles);
  for (std::size_t begin = 0; const std::uint32_t end : ends) {
    if (end - begin >= least || end == ends.back()) arranged.fragment_ends.push_back(begin = end);
  }
  CutTiles(arranged);
  return arranged;
}

}  // namespace shellcube::fragment
