#include "query/grouping.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace shellcube::query {
namespace {

constexpr std::uint64_t kMaxCode = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kMaxDigit = std::numeric_limits<std::uint32_t>::max();

// Slots hold a group's number plus one, so that 0 is empty.
Grouping GroupDensely(std::span<const std::uint64_t> codes, std::size_t slot_count) {
  Grouping grouping{.ids = std::vector<std::uint32_t>(codes.size())};
  grouping.firsts.reserve(std::min(codes.size(), slot_count));
  std::vector<std::uint32_t> slots(slot_count);
  for (std::uint32_t row = 0; row < codes.size(); ++row) {
    std::uint32_t& slot = slots[codes[row]];
    if (slot == 0) {
      grouping.firsts.push_back(row);
      slot = static_cast<std::uint32_t>(grouping.groups());
    }
    grouping.ids[row] = slot - 1;
  }
  return grouping;
}

// Open addressing, at most half full.
class CodeTable {
 public:
  struct [[gnu::packed]] Slot {
    std::uint64_t code = 0;
    std::uint32_t number = 0;
  };

  explicit CodeTable(std::size_t groups)
      : slots_(std::bit_ceil(std::max<std::size_t>(2 * groups, 16))),
        shift_(std::countl_zero(slots_.size()) + 1) {}

  [[nodiscard]] std::size_t capacity() const { return slots_.size() / 2; }
  void Prefetch(std::uint64_t code) const { __builtin_prefetch(&slots_[Home(code)]); }

  // The slot with that code, or else the empty one where it belongs.
  Slot& Find(std::uint64_t code) {
    std::size_t at = Home(code);
    while (slots_[at].number != 0 && slots_[at].code != code) at = (at + 1) & (slots_.size() - 1);
    return slots_[at];
  }

  void Grow(std::size_t groups) {
    CodeTable larger(groups);
    for (const Slot& slot : slots_) {
      if (slot.number != 0) larger.Find(slot.code) = slot;
    }
    *this = std::move(larger);
  }

 private:
  [[nodiscard]] std::size_t Home(std::uint64_t code) const {
    return ((code ^ (code >> 29)) * 0x9e3779b97f4a7c15) >> shift_;
  }

  std::vector<Slot> slots_;
  int shift_;
};

Grouping GroupByHash(std::span<const std::uint64_t> codes) {
  constexpr std::size_t kLookAhead = 16;
  Grouping grouping{.ids = std::vector<std::uint32_t>(codes.size())};
  CodeTable table(std::min<std::size_t>(codes.size(), 4096));
  for (std::uint32_t row = 0; row < codes.size(); ++row) {
    if (row + kLookAhead < codes.size()) table.Prefetch(codes[row + kLookAhead]);
    CodeTable::Slot& slot = table.Find(codes[row]);
    if (slot.number != 0) {
      grouping.ids[row] = slot.number - 1;
      continue;
    }
    grouping.ids[row] = static_cast<std::uint32_t>(grouping.groups());
    grouping.firsts.push_back(row);
    slot = {.code = codes[row], .number = grouping.ids[row] + 1};
    if (grouping.groups() > table.capacity()) {
      table.Grow(std::min(4 * table.capacity(), codes.size()));
    }
  }
  return grouping;
}

void AddKey(const Column& key, RowCodes& codes) {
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
  std::vector<std::uint64_t> wide(key.size());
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
  if (keys.empty()) return {.ids = std::vector<std::uint32_t>(rows), .firsts = {0}};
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

void Append(Column& to, const Column& from) {
  to.values.insert(to.values.end(), from.values.begin(), from.values.end());
  to.nulls.insert(to.nulls.end(), from.nulls.begin(), from.nulls.end());
}

}  // namespace shellcube::query
