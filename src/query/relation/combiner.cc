#include "query/relation/combiner.h"

#include <bit>
#include <ranges>

#include "base/work.h"
#include "query/relation/kernels.h"

namespace shellcube::query::relation {
namespace {

using Exchange = pb::Step::Exchange;

// A column, without the indirections of a Field.
struct Cells {
  [[nodiscard]] bool IsNull(std::size_t row) const { return nulls != nullptr && nulls[row] != 0; }
  [[nodiscard]] bool AreEqual(std::size_t a, std::size_t b) const {
    return values[a] == values[b] && IsNull(a) == IsNull(b);
  }
  [[nodiscard]] bool Overflow(std::size_t a, std::size_t b) const {
    std::int64_t sum = 0;
    return total == Exchange::SUM && __builtin_add_overflow(values[a], values[b], &sum);
  }
  void Copy(std::size_t from, std::size_t to) const {
    values[to] = values[from];
    if (nulls != nullptr) nulls[to] = nulls[from];
  }
  void Merge(std::size_t from, std::size_t to) const {
    if (IsNull(from)) return;
    if (IsNull(to)) return Copy(from, to);
    values[to] = total == Exchange::SUM   ? values[to] + values[from]
                 : total == Exchange::MIN ? std::min(values[to], values[from])
                                          : std::max(values[to], values[from]);
  }

  std::int64_t* values;
  std::uint8_t* nulls;
  Combiner::Total total;
};

}  // namespace

void Combiner::Combine(std::span<Field> columns) {
  const std::size_t first = kept_;
  const std::size_t rows = columns.front().size() - first;
  MakeRoom(first + rows);
  std::vector<Cells> keys;
  std::vector<Cells> others;
  std::vector<Vector> hashed;
  for (auto [column, total] : std::views::zip(columns, totals_)) {
    (total == Exchange::KEY ? keys : others)
        .emplace_back(column.values.data(), column.nulls.data(), total);
    if (total == Exchange::KEY) hashed.push_back({.values = &column.values[first]});
  }
  const Array<std::int64_t> hashes(rows);
  HashKeys(hashed, rows, hashes.data());

  std::uint64_t* table = table_.data();
  const std::size_t mask = table_.size() - 1;
  std::size_t kept = first;
  InStretches(rows, [&](std::size_t index) {
    constexpr std::size_t kAhead = 16;
    if (index + kAhead < rows) __builtin_prefetch(&table[hashes[index + kAhead] & mask]);
    const std::size_t row = first + index;
    const auto hash = static_cast<std::uint64_t>(hashes[index]);
    std::size_t at = hash & mask;
    for (; table[at] != 0; at = (at + 1) & mask) {
      const std::size_t known = static_cast<std::uint32_t>(table[at]) - 1;
      if (table[at] >> 32 != hash ||
          !std::ranges::all_of(keys, [&](const Cells& key) { return key.AreEqual(row, known); }))
        continue;
      if (std::ranges::any_of(others, [&](const Cells& own) { return own.Overflow(row, known); }))
        break;
      for (const Cells& own : others) own.Merge(row, known);
      return;
    }
    for (const Cells& key : keys) key.Copy(row, kept);
    for (const Cells& own : others) own.Copy(row, kept);
    table[at] = hash << 32 | ++kept;
  });
  kept_ = kept;
  for (Field& column : columns) {
    column.values.Shrink(kept);
    if (column.nulls) column.nulls.Shrink(kept);
  }
}

void Combiner::Clear() {
  kept_ = 0;
  std::ranges::fill(table_, 0);
}

void Combiner::MakeRoom(std::size_t rows) {
  if (2 * rows <= table_.size()) return;
  WorkVector<std::uint64_t> larger(std::bit_ceil(2 * rows), 0);
  const std::size_t mask = larger.size() - 1;
  for (const std::uint64_t entry : table_) {
    if (entry == 0) continue;
    std::size_t at = entry >> 32 & mask;
    while (larger[at] != 0) at = (at + 1) & mask;
    larger[at] = entry;
  }
  table_ = std::move(larger);
}

}  // namespace shellcube::query::relation
