#include "query/merge/running_totals.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/work.h"

namespace shellcube::query {
namespace {

// Past this the totals take tens of MB, and a merge by partitions misses the cache less.
constexpr std::size_t kMostGroups = 1 << 18;
// Scans leave more in order of partition, which that merge then reads straight through.
constexpr std::size_t kMostRows = 1 << 16;
constexpr int kCodeBits = 63;
constexpr std::size_t kRowsAtOnce = 1024;  // Their codes stay in the first cache.

int FieldBits(const Column& key) {
  std::uint64_t any = 0;
  for (const std::int64_t value : key.values) any |= static_cast<std::uint64_t>(value);
  return std::max(std::bit_width(any), std::bit_width(any + 1));
}

}  // namespace

RunningTotals::RunningTotals(std::size_t keys, std::vector<StateKind> kinds)
    : kinds_(std::move(kinds)),
      field_bits_(keys),
      totals_{.aggregates = std::vector<States>(kinds_.size())} {}

bool RunningTotals::TryAdd(const GroupTable& table) {
  Checkpoint();
  if (field_bits_.empty()) {
    ids_.resize(table.rows);
    std::ranges::iota(ids_, 0U);
    totals_.rows = std::max(totals_.rows, table.rows);
  } else {
    if (totals_.rows > kMostGroups || table.rows > kMostRows || !MakeFieldsFor(table)) return false;
    Number(table.keys, table.rows);
    totals_.rows = numbering_.size();
  }
  for (const auto& [kind, from, into] :
       std::views::zip(kinds_, table.aggregates, totals_.aggregates)) {
    Resize(kind, totals_.rows, into);
    Fold(kind, from, ids_, into);
  }
  return true;
}

bool RunningTotals::MakeFieldsFor(const GroupTable& table) {
  std::vector<int> needed = field_bits_;
  for (auto [bits, key] : std::views::zip(needed, table.keys))
    bits = std::max(bits, FieldBits(key));
  if (needed == field_bits_) return true;
  if (std::reduce(needed.begin(), needed.end()) > kCodeBits) return false;
  const std::vector<Column> known = Keys();
  field_bits_ = std::move(needed);
  numbering_ = CodeNumbering(std::max(totals_.rows, table.rows));
  Number(known, totals_.rows);  // They are distinct, so they keep their numbers.
  return true;
}

void RunningTotals::Number(const std::vector<Column>& keys, std::size_t rows) {
  ids_.resize(rows);
  std::array<std::uint64_t, kRowsAtOnce> buffer;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < rows; first += kRowsAtOnce) {
    const auto codes = std::span(buffer).first(std::min(kRowsAtOnce, rows - first));
    std::ranges::fill(codes, 0);
    for (const auto& [key, width] : std::views::zip(keys, field_bits_)) {
      const std::int64_t* values = &key.values[first];
      const std::uint8_t* nulls = &key.nulls[first];
      const int bits = width;
      for (std::size_t row = 0; row < codes.size(); ++row) {
        codes[row] =
            (codes[row] << bits) + static_cast<std::uint64_t>(values[row]) + 1 - nulls[row];
      }
    }
    numbering_.NumberAll(codes, &ids_[first]);
  }
}

std::vector<Column> RunningTotals::Keys() const {
  const std::span<const std::uint64_t> codes = numbering_.codes();
  std::vector<Column> keys(field_bits_.size());
  int shift = 0;
  for (auto [key, bits] : std::views::reverse(std::views::zip(keys, field_bits_))) {
    key.resize(codes.size());
    std::int64_t* values = key.values.data();
    std::uint8_t* nulls = key.nulls.data();
    const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
    for (std::size_t row = 0; row < codes.size(); ++row) {
      const std::uint64_t field = (codes[row] >> shift) & mask;
      nulls[row] = field == 0 ? 1 : 0;
      values[row] = static_cast<std::int64_t>(std::max<std::uint64_t>(field, 1) - 1);
    }
    shift += bits;
  }
  return keys;
}

GroupTable RunningTotals::Finish() && {
  totals_.keys = Keys();
  return std::move(totals_);
}

}  // namespace shellcube::query
