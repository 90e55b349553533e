#include "cube/sorted_merge.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <ranges>

#include "cube/subtraction.h"

namespace shellcube::cube {
namespace {

struct Bounds {
  std::int64_t low = std::numeric_limits<std::int64_t>::max();
  std::int64_t high = std::numeric_limits<std::int64_t>::min();
};

// A number for each cell that follows the order of its keys, as far as their bits fit. The order is
// only an aid, and the last levels matter least.
class OrderCodes {
 public:
  // The keys that don't fit are hashed into the lowest `hash_bits`.
  OrderCodes(std::size_t cells, int hash_bits) : codes_(cells), hash_bits_(hash_bits) {}

  void AddKey(std::span<const std::int64_t> values, Bounds bounds) {
    const auto base = static_cast<std::uint64_t>(bounds.low);
    const int bits = std::bit_width(static_cast<std::uint64_t>(bounds.high) - base);
    const int kept = std::min(bits, free_bits_ - hash_bits_);
    free_bits_ -= kept;
    for (std::size_t cell = 0; kept > 0 && cell < codes_.size(); ++cell) {
      const std::uint64_t excess = static_cast<std::uint64_t>(values[cell]) - base;
      codes_[cell] |= excess >> (bits - kept) << free_bits_;
    }
    const std::uint64_t mask = (std::uint64_t{1} << hash_bits_) - 1;
    for (std::size_t cell = 0; kept < bits && mask != 0 && cell < codes_.size(); ++cell) {
      codes_[cell] ^= Mix(codes_[cell] + static_cast<std::uint64_t>(values[cell])) & mask;
    }
  }

  WorkVector<std::uint64_t> Finish() && { return std::move(codes_); }

 private:
  WorkVector<std::uint64_t> codes_;
  const int hash_bits_;
  int free_bits_ = 64;
};

// Equal labels of the first levels come together, so they pack into few bits, and a filter on them
// passes over whole blocks. Requires: it has rows.
query::GroupTable Sorted(const query::GroupTable& table) {
  OrderCodes codes(table.rows, 0);
  for (const Column& key : table.keys) {
    const auto [low, high] = std::ranges::minmax(key.values);
    codes.AddKey(key.values, {low, high});
  }
  std::vector<std::pair<std::uint64_t, std::uint32_t>> order;
  order.reserve(table.rows);
  for (const std::uint64_t code : std::move(codes).Finish()) order.emplace_back(code, order.size());
  std::ranges::sort(order);
  return Gather(table, order | std::views::values | std::ranges::to<std::vector>());
}

// A part's cells, by their range.
struct Positions {
  WorkVector<std::uint32_t> cells;
  std::vector<std::uint32_t> starts;  // Of each range, and then the end.

  [[nodiscard]] std::span<const std::uint32_t> In(std::size_t range) const {
    return std::span(cells).subspan(starts[range], starts[range + 1] - starts[range]);
  }
};

// Ranges of keys that share some parts' cells about evenly.
class KeyRanges {
 public:
  static Result<KeyRanges> Choose(std::span<const CuboidReader> parts,
                                  std::span<const std::uint32_t> keys, std::size_t cells_in_each) {
    KeyRanges ranges(parts, keys);
    constexpr std::size_t kSamplesInEach = 64;
    const std::size_t stride = std::max<std::size_t>(cells_in_each / kSamplesInEach, 1);
    std::vector<std::uint64_t> sample;
    for (std::size_t next = 0; const CuboidReader& part : parts) {
      std::vector<std::uint32_t> cells;
      for (; next < part.cells(); next += stride) cells.push_back(next);
      next -= part.cells();
      std::ranges::copy(SC_TRY(ranges.CodesOf(part, cells)), std::back_inserter(sample));
    }
    std::ranges::sort(sample);
    ranges.limits_ = sample | std::views::stride(kSamplesInEach) | std::views::drop(1) |
                     std::ranges::to<std::vector>();
    return ranges;
  }

  [[nodiscard]] std::size_t size() const { return limits_.size() + 1; }

  [[nodiscard]] Result<Positions> Divide(const CuboidReader& part) const {
    WorkVector<std::uint64_t> ranges = SC_TRY(CodesOf(part, std::nullopt));
    Positions positions{.cells = WorkVector<std::uint32_t>(ranges.size()),
                        .starts = std::vector<std::uint32_t>(size() + 1)};
    for (std::uint64_t& code : ranges) {
      code = std::ranges::upper_bound(limits_, code) - limits_.begin();
      ++positions.starts[code];
    }
    std::inclusive_scan(positions.starts.begin(), positions.starts.end(), positions.starts.begin());
    for (std::uint32_t cell = ranges.size(); cell-- > 0;) {
      positions.cells[--positions.starts[ranges[cell]]] = cell;
    }
    return positions;
  }

 private:
  KeyRanges(std::span<const CuboidReader> parts, std::span<const std::uint32_t> keys)
      : keys_(keys), bounds_(keys.size()) {
    for (const CuboidReader& part : parts) {
      for (auto [key, all] : std::views::zip(keys_, bounds_)) {
        for (const auto [low, high] : part.KeyBounds(key)) {
          all = {.low = std::min(all.low, low), .high = std::max(all.high, high)};
        }
      }
    }
  }

  [[nodiscard]] Result<WorkVector<std::uint64_t>> CodesOf(const CuboidReader& part,
                                                          CuboidReader::Cells cells) const {
    constexpr int kHashBits = 16;  // So that cells whose first keys are equal can be divided too.
    OrderCodes codes(cells ? cells->size() : part.cells(), kHashBits);
    for (const auto [key, bounds] : std::views::zip(keys_, bounds_)) {
      codes.AddKey(SC_TRY(part.Key(key, cells)).values, bounds);
    }
    return std::move(codes).Finish();
  }

  std::span<const std::uint32_t> keys_;
  std::vector<Bounds> bounds_;         // For each key.
  std::vector<std::uint64_t> limits_;  // The first code of each range but the first.
};

}  // namespace

Status MergeSorted(std::span<const CuboidReader> parts, std::span<const std::uint32_t> keys,
                   std::span<const StateId> states, std::size_t cells_at_once,
                   absl::FunctionRef<Status(query::GroupTable)> take) {
  const auto merge = [&](std::span<const CuboidReader::Cells> chosen) -> Status {
    query::GroupTable table = SC_TRY(MergeCells(parts, keys, states, {.chosen = chosen}));
    if (table.rows == 0) return {};
    table = Sorted(table);
    return take(std::move(table));
  };
  std::size_t cells = 0;
  for (const CuboidReader& part : parts) cells += part.cells();
  if (cells <= cells_at_once) return merge({});

  const KeyRanges ranges = SC_TRY(KeyRanges::Choose(parts, keys, cells_at_once));
  std::vector<Positions> positions;
  for (const CuboidReader& part : parts) positions.push_back(SC_TRY(ranges.Divide(part)));
  std::vector<CuboidReader::Cells> chosen(parts.size());
  for (std::size_t range = 0; range < ranges.size(); ++range) {
    for (std::size_t part = 0; part < parts.size(); ++part)
      chosen[part] = positions[part].In(range);
    SC_TRY(merge(chosen));
  }
  return {};
}

}  // namespace shellcube::cube
