#include "query/merge/grouping.h"

#include <algorithm>
#include <limits>

#include "query/code_table.h"
#include "query/merge/code_numbering.h"

namespace shellcube::query {
namespace {

constexpr std::uint64_t kMaxCode = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kMaxDigit = std::numeric_limits<std::uint32_t>::max();
// Past this a table outgrows the cache, and one that prefetches is quicker.
constexpr std::size_t kMostCachedRows = 1 << 17;

// Slots hold a group's number plus one, so that 0 is empty.
Grouping GroupDensely(std::span<const std::uint64_t> codes, std::size_t slot_count) {
  Grouping grouping{.ids = WorkVector<std::uint32_t>(codes.size())};
  grouping.firsts.reserve(std::min(codes.size(), slot_count));
  WorkVector<std::uint32_t> slots(slot_count);
  InStretches(codes.size(), [&](std::uint32_t row) {
    std::uint32_t& slot = slots[codes[row]];
    if (slot == 0) {
      grouping.firsts.push_back(row);
      slot = static_cast<std::uint32_t>(grouping.groups());
    }
    grouping.ids[row] = slot - 1;
  });
  return grouping;
}

Grouping GroupByHash(std::span<const std::uint64_t> codes) {
  Grouping grouping{.ids = WorkVector<std::uint32_t>(codes.size())};
  if (codes.size() <= kMostCachedRows) {
    CodeNumbering numbering(codes.size() / 2);
    numbering.NumberAll(codes, grouping.ids.data());
    grouping.firsts.resize(numbering.size());
    for (std::uint32_t row = codes.size(); row-- > 0;) grouping.firsts[grouping.ids[row]] = row;
    return grouping;
  }
  const auto add = [&](std::size_t row) {
    grouping.firsts.push_back(static_cast<std::uint32_t>(row));
    return static_cast<std::uint32_t>(grouping.groups() - 1);
  };
  CodeTable table;
  // Between checkpoints, so that the work can be stopped soon.
  constexpr std::size_t kRowsAtOnce = 1 << 15;
  for (std::size_t first = 0; first < codes.size(); first += kRowsAtOnce) {
    Checkpoint();
    table.NumberAll(
        std::min(kRowsAtOnce, codes.size() - first),
        [some = codes.subspan(first)](std::size_t row) { return some[row]; },
        [&](std::size_t row) { return add(first + row); }, &grouping.ids[first]);
  }
  return grouping;
}

void AddKey(const Column& key, RowCodes& codes) {
  Checkpoint();
  const std::int64_t* values = key.values.data();
  const std::uint8_t* nulls = key.nulls.data();
  std::int64_t low = values[0];
  std::int64_t high = low;
  std::uint8_t has_null = 0;
  for (std::size_t row = 0; row < key.size(); ++row) {
    low = std::min(low, values[row]);
    high = std::max(high, values[row]);
    has_null |= nulls[row];
  }
  const auto excess = [values, base = static_cast<std::uint64_t>(low)](std::size_t row) {
    return static_cast<std::uint64_t>(values[row]) - base;
  };
  const std::uint64_t spread = static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low);
  if (spread < kMaxDigit) {
    codes.AddDigit(spread + has_null,
                   [=](std::size_t row) { return nulls[row] != 0 ? spread + 1 : excess(row); });
    return;
  }
  WorkVector<std::uint64_t> wide(key.size());
  for (std::size_t row = 0; row < wide.size(); ++row) wide[row] = excess(row);
  const Grouping distinct = GroupByHash(wide);
  codes.AddDigit(distinct.groups(), [&](std::size_t row) {
    return nulls[row] != 0 ? distinct.groups() : distinct.ids[row];
  });
}

}  // namespace

void RowCodes::MakeRoom(std::uint64_t max_digit) {
  if (max_code_ <= (kMaxCode - max_digit) / (max_digit + 1)) return;
  const Grouping so_far = Group();
  std::ranges::copy(so_far.ids, codes_.begin());
  max_code_ = so_far.groups();
}

Grouping RowCodes::Group() const {
  return max_code_ < (8 * codes_.size()) + 256 ? GroupDensely(codes_, max_code_ + 1)
                                               : GroupByHash(codes_);
}

Grouping GroupRows(std::span<const Column* const> keys, std::size_t rows) {
  if (rows == 0) return {};
  if (keys.empty()) return {.ids = WorkVector<std::uint32_t>(rows), .firsts = {0}};
  RowCodes codes(rows);
  for (const Column* key : keys) AddKey(*key, codes);
  return codes.Group();
}

Grouping KeepDistinctRows(std::span<Column> keys, std::size_t rows) {
  std::vector<const Column*> columns;
  for (const Column& key : keys) columns.push_back(&key);
  Grouping grouping = GroupRows(columns, rows);
  if (grouping.groups() == rows) return grouping;
  for (Column& key : keys) key = Gather(key, grouping.firsts);
  return grouping;
}

void Append(Column& to, const Column& from, std::size_t first, std::size_t count) {
  const auto append = [&](auto& all, const auto& more) {
    all.insert(all.end(), more.data() + first, more.data() + first + count);
  };
  append(to.values, from.values);
  append(to.nulls, from.nulls);
}

}  // namespace shellcube::query
