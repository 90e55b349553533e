#include "query/scan/group_sample.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "query/merge/grouping.h"
#include "query/merge/top.h"
#include "query/scan/group/mixed_radix.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kTracesForARow = 2;
constexpr std::size_t kMostTraces = 1 << 23;

// It is neither 0 nor odd.
std::uint8_t TraceOf(std::uint64_t hash) { return ((hash >> 32) & 0x7e) | 0x80; }

}  // namespace

GroupSample::GroupSample(const pb::Cuboid& cuboid)
    : cuboid_(cuboid), hashes_(cuboid), keys_(cuboid.sets(0).keys_size()) {}

void GroupSample::Bind(Source& source) {
  hashes_.Bind(source);
  has_entity_ = source.entities.size() != 0 && cuboid_.sample().row_halvings() == 0;
  if (!traces_.empty()) return;
  const std::size_t rows = source.entities.slice.rows();
  traces_.resize(std::min(std::bit_ceil(kTracesForARow * rows), kMostTraces));
}

const std::uint32_t* GroupSample::ReadHalves(Selection& selection) const {
  auto* halves = Take<std::uint32_t>(selection.size());
  if (has_entity_) {
    selection.ReadEntities(halves);
  } else {
    std::iota(halves, halves + selection.size(), static_cast<std::uint32_t>(rows_));
  }
  return halves;
}

Status GroupSample::Add(Selection& selection) {
  const std::span<const std::uint64_t> hashes = SC_TRY(hashes_.Read(selection));
  const std::uint32_t* halves = ReadHalves(selection);
  rows_ += std::ssize(hashes);
  auto* found = Take<std::uint8_t>(hashes.size());
  std::uint8_t* traces = traces_.data();
  const int shift = std::countl_zero(traces_.size()) + 1;
  auto* own = Take<std::uint8_t>(hashes.size());
  std::transform(hashes.begin(), hashes.end(), halves, own,
                 [](std::uint64_t hash, std::uint32_t half) { return TraceOf(hash) | (half & 1); });
#pragma GCC unroll 4
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    __builtin_prefetch(traces + (hashes.data()[row + kRowsAhead] >> shift), 1);
    std::uint8_t& trace = traces[hashes[row] >> shift];
    const std::uint8_t old = trace;
    found[row] = old;
    trace = old | (own[row] & ((old >> 7) - 1));
  }

  const Flagged again = Flagged::Of(found, hashes);
  auto* groups = Take<std::uint32_t>(again.rows.size());
  auto* fresh = Take<std::uint16_t>(MixedRadix::kMostRows);
  for (std::size_t first = 0; first < again.rows.size(); first += MixedRadix::kMostRows) {
    const std::size_t some = std::min(MixedRadix::kMostRows, again.rows.size() - first);
    const std::size_t count =
        table_.NumberAll(again.hashes.subspan(first, some), groups + first, fresh);
    counts_.resize(table_.size());
    for (const std::size_t at : std::span(fresh, count)) {
      const std::size_t row = again.rows[first + at];
      counts_[groups[first + at]][found[row] & 1] = (found[row] & ~1) == (own[row] & ~1) ? 1 : 0;
    }
  }
  std::uint8_t* is_second = found;
  std::uint32_t* named = groups;
  for (const std::uint32_t* next = groups; const std::size_t row : again.rows) {
    const std::uint32_t group = *named = *next++;
    std::array<std::int64_t, 2>& counts = counts_[group];
    is_second[row] = counts[0] + counts[1] == 1 ? 1 : 0;
    named += is_second[row];
    ++counts[own[row] & 1];
  }
  named_.insert(named_.end(), groups, named);
  return named == groups ? Status() : Name(selection, is_second);
}

Status GroupSample::Name(Selection& selection, const std::uint8_t* flags) {
  Word* bits = Take<Word>(fragment::WordsFor(selection.size()));
  FlagsToBits(flags, selection.size(), bits);
  Selection flagged(selection.block(), selection.MaskWhere(bits));
  for (auto [key, values] : std::views::zip(cuboid_.sets(0).keys(), keys_)) {
    Append(values, SC_TRY(EvaluateRows(cuboid_.keys(static_cast<int>(key)), flagged)));
  }
  return {};
}

Partial GroupSample::Finish() const {
  const auto both = Gather(counts_, named_);
  WorkVector<std::int64_t> rows(both.size());
  std::ranges::transform(both, rows.begin(), [](auto& halves) { return halves[0] + halves[1]; });
  const WorkVector<std::uint32_t> largest = RowsWithMost(rows, cuboid_.sample().most_groups());

  Partial partial{.tables = {{.rows = largest.size()}, {.rows = 1}}};
  for (const Column& key : keys_) partial.tables[0].keys.push_back(Gather(key, largest));
  for (const int half : {0, 1}) {
    Column& counts = partial.tables[0].aggregates.emplace_back().column;
    counts.resize(largest.size());
    std::ranges::transform(largest, counts.values.begin(),
                           [&](std::uint32_t group) { return both[group][half]; });
  }
  partial.tables[1].aggregates.emplace_back().column.push_back(rows_);
  return partial;
}

std::size_t GroupSample::memory_bytes() const {
  return traces_.size() + table_.memory_bytes() + (16 * counts_.size()) +
         (named_.size() * (4 + (9 * keys_.size())));
}

}  // namespace shellcube::query::scan
