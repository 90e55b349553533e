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

// Joins keys into one number a row, as the digits of a mixed radix. Whenever they would overflow,
// the digits so far give way to the numbers of their groups.
class RowCodes {
 public:
  explicit RowCodes(std::size_t rows) : codes_(rows) {}

  void Add(const Column& key) {
    std::int64_t low = key.values[0];
    std::int64_t high = low;
    std::uint8_t has_null = 0;
    for (std::size_t row = 0; row < codes_.size(); ++row) {
      low = std::min(low, key.values[row]);
      high = std::max(high, key.values[row]);
      has_null |= key.nulls[row];
    }
    const auto excess = [&](std::size_t row) {
      return static_cast<std::uint64_t>(key.values[row]) - static_cast<std::uint64_t>(low);
    };
    const std::uint64_t spread = static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low);
    if (spread < kMaxDigit) {
      AddDigit(spread + has_null,
               [&](std::size_t row) { return key.nulls[row] != 0 ? spread + 1 : excess(row); });
      return;
    }
    std::vector<std::uint64_t> wide(codes_.size());
    for (std::size_t row = 0; row < wide.size(); ++row) wide[row] = excess(row);
    const Grouping values = GroupByHash(wide);
    AddDigit(values.groups(), [&](std::size_t row) {
      return key.nulls[row] != 0 ? values.groups() : values.ids[row];
    });
  }

  [[nodiscard]] Grouping Group() const { return GroupCodes(codes_, max_code_); }

 private:
  template <class Digit>
  void AddDigit(std::uint64_t max_digit, Digit digit) {
    const std::uint64_t radix = max_digit + 1;
    if (max_code_ > (kMaxCode - max_digit) / radix) {
      const Grouping so_far = Group();
      std::ranges::copy(so_far.ids, codes_.begin());
      max_code_ = so_far.groups() - 1;
    }
    for (std::size_t row = 0; row < codes_.size(); ++row) {
      codes_[row] = (codes_[row] * radix) + digit(row);
    }
    max_code_ = (max_code_ * radix) + max_digit;
  }

  std::vector<std::uint64_t> codes_;
  std::uint64_t max_code_ = 0;
};

}  // namespace

Grouping GroupCodes(std::span<const std::uint64_t> codes, std::uint64_t max_code) {
  return max_code < (8 * codes.size()) + 256 ? GroupDensely(codes, max_code + 1)
                                             : GroupByHash(codes);
}

Grouping GroupRows(std::span<const Column* const> keys, std::size_t rows) {
  if (rows == 0) return {};
  if (keys.empty()) return {.ids = std::vector<std::uint32_t>(rows), .firsts = {0}};
  RowCodes codes(rows);
  for (const Column* key : keys) codes.Add(*key);
  return codes.Group();
}

void Append(Column& to, const Column& from) {
  to.values.insert(to.values.end(), from.values.begin(), from.values.end());
  to.nulls.insert(to.nulls.end(), from.nulls.begin(), from.nulls.end());
}

}  // namespace shellcube::query
