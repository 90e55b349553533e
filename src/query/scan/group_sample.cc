#include "query/scan/group_sample.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "query/merge/grouping.h"
#include "query/merge/top.h"

namespace shellcube::query::scan {
namespace {

// It is odd, and two fit a word. Larger numbers only make a few more groups share a hash.
constexpr std::uint64_t kRadix = 65'521;
constexpr std::size_t kTracesForARow = 2;
constexpr std::size_t kMostTraces = 1 << 23;

RowHashes HasherOf(const pb::Cuboid& cuboid) {
  std::vector<KeyReader> keys;
  for (const std::uint32_t key : cuboid.sets(0).keys()) {
    keys.emplace_back(cuboid.keys(static_cast<int>(key)), ValueNumbering::OfDigits());
  }
  const std::vector radices(keys.size(), kRadix);
  return {std::move(keys), radices};
}

// It is neither 0 nor odd.
std::uint8_t TraceOf(std::uint64_t hash) { return ((hash >> 32) & 0x7e) | 0x80; }

}  // namespace

GroupSample::GroupSample(const pb::Cuboid& cuboid)
    : most_groups_(cuboid.sample().most_groups()),
      hashes_(HasherOf(cuboid)),
      numbers_(hashes_.keys().size()) {}

void GroupSample::Bind(Source& source) {
  hashes_.Bind(source);
  has_entity_ = source.entities.size() != 0;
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
  auto* groups = Take<std::uint32_t>(MixedRadix::kMostRows);
  auto* fresh = Take<std::uint16_t>(MixedRadix::kMostRows);
  for (std::size_t first = 0; first < again.rows.size(); first += MixedRadix::kMostRows) {
    const auto rows =
        again.rows.subspan(first, std::min(MixedRadix::kMostRows, again.rows.size() - first));
    const std::size_t count =
        table_.NumberAll(again.hashes.subspan(first, rows.size()), groups, fresh);
    counts_.resize(table_.size());
    for (std::uint16_t& at : std::span(fresh, count)) {
      const std::uint32_t group = groups[at];
      at = rows[at];
      counts_[group][found[at] & 1] = (found[at] & ~1) == TraceOf(hashes[at]) ? 1 : 0;
    }
    for (auto [numbers, digits] : std::views::zip(numbers_, hashes_.digits())) {
      numbers.resize(table_.size());
      std::transform(fresh, fresh + count, numbers.end() - static_cast<std::ptrdiff_t>(count),
                     [all = digits.numbers](std::size_t row) { return all[row]; });
    }
    for (std::size_t at = 0; at < rows.size(); ++at) ++counts_[groups[at]][halves[rows[at]] & 1];
  }
  return {};
}

Partial GroupSample::Finish() const {
  WorkVector<std::int64_t> rows(counts_.size());
  std::ranges::transform(counts_, rows.begin(), [](auto& both) { return both[0] + both[1]; });
  const std::size_t repeated = std::ranges::count_if(rows, [](auto some) { return some > 1; });
  const WorkVector<std::uint32_t> largest = RowsWithMost(rows, std::min(repeated, most_groups_));

  Partial partial{.tables = {{.rows = largest.size()}, {.rows = 1}}};
  for (const auto& [key, numbers] : std::views::zip(hashes_.keys(), numbers_)) {
    partial.tables[0].keys.push_back(key.ValuesOf(Gather(numbers, largest)));
  }
  for (const int half : {0, 1}) {
    Column& counts = partial.tables[0].aggregates.emplace_back().column;
    counts.resize(largest.size());
    std::ranges::transform(largest, counts.values.begin(),
                           [&](std::uint32_t group) { return counts_[group][half]; });
  }
  partial.tables[1].aggregates.emplace_back().column.push_back(rows_);
  return partial;
}

std::size_t GroupSample::memory_bytes() const {
  return traces_.size() + table_.memory_bytes() + (table_.size() * (16 + (4 * numbers_.size())));
}

}  // namespace shellcube::query::scan
