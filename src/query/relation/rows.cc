#include "query/relation/rows.h"

#include <functional>
#include <numeric>

#include "query/relation/kernels.h"
#include "query/scan/kernels.h"

namespace shellcube::query::relation {

void Field::Append(const Field& more) {
  if (!more) return;
  if (more.nulls && !nulls) nulls = Flags(size(), 0);
  if (more.nulls) {
    nulls.Append(more.nulls);
  } else if (nulls) {
    std::fill_n(nulls.Grow(more.size()), more.size(), 0);
  }
  values.Append(more.values);
}

Rows Rows::Part(std::size_t first, std::size_t rows) const {
  Rows part{.owners = owners.Part(first, rows)};
  for (const Field& column : columns) part.columns.push_back(column.Part(first, rows));
  return part;
}

void Rows::Append(const Rows& more) {
  owners.Append(more.owners);
  columns.resize(more.columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) columns[i].Append(more.columns[i]);
}

Ranges Ranges::Of(const Indexes& owners, std::size_t count) {
  const Indexes starts(count + 1, 0);
  std::uint32_t* __restrict ends = starts.data() + 1;
  const std::uint32_t* __restrict owner = owners.data();
#pragma GCC unroll 4
  for (std::uint32_t row = 0, rows = owners.size(); row < rows; ++row) ends[owner[row]] = row + 1;
  std::uint32_t end = 0;
  for (std::size_t i = 0; i < count; ++i) ends[i] = end = std::max(end, ends[i]);
  return {starts.Part(0, count), starts.Part(1, count)};
}

std::uint64_t Ranges::TotalRows() const {
  std::uint64_t total = 0;
  for (std::size_t i = 0; i < size(); ++i) total += ends[i] - begins[i];
  return total;
}

Indexes Ranges::Numbers(std::size_t total) const {
  Indexes numbers(total);
  ExpandRanges(begins.data(), ends.data(), size(), total, 0, numbers.data(), nullptr);
  return numbers;
}

Pairs Pairs::Of(const Ranges& ranges, std::size_t total) {
  Pairs pairs{Indexes(total), Indexes(total)};
  ExpandRanges(ranges.begins.data(), ranges.ends.data(), ranges.size(), total, 0, pairs.left.data(),
               pairs.right.data());
  return pairs;
}

Indexes WhereSet(const Flags& flags, bool are_set) {
  const Array<Word> bits(fragment::WordsFor(flags.size()));
  scan::FlagsToBits(flags.data(), flags.size(), bits.data());
  if (!are_set) std::ranges::transform(bits, bits.begin(), std::bit_not());
  Indexes rows(flags.size());
  rows.Shrink(ListRows(bits.data(), flags.size(), 0, rows.data()));
  return rows;
}

Indexes Iota(std::size_t count) {
  Indexes all(count);
  std::iota(all.begin(), all.end(), 0U);
  return all;
}

Rows Take(const Rows& from, const Indexes& rows, const std::vector<bool>& needed) {
  Rows taken{.owners = Take(from.owners, rows)};
  taken.columns.resize(from.columns.size());
  for (std::size_t i = 0; i < from.columns.size(); ++i) {
    if (needed[i]) taken.columns[i] = Take(from.columns[i], rows);
  }
  return taken;
}

Field TakeOrNull(const Field& from, const Indexes& rows) {
  if (std::ranges::fold_left(rows, 0U, std::bit_or()) != kNoRow) return Take(from, rows);
  if (from.size() == 0) return Field::Nulls(rows.size());
  Field taken{Array<std::int64_t>(rows.size()), Flags(rows.size())};
  const std::int64_t* values = from.values.data();
  const std::uint8_t* nulls = from.nulls.data();
  const std::uint32_t* at = rows.data();
  std::int64_t* __restrict out = taken.values.data();
  std::uint8_t* __restrict out_nulls = taken.nulls.data();
  for (std::size_t i = 0, count = rows.size(); i < count; ++i) {
    const std::int64_t is_row = -static_cast<std::int64_t>(at[i] != kNoRow);
    out[i] = values[at[i] & is_row] & is_row;
    out_nulls[i] = (is_row + 1) | (nulls == nullptr ? 0 : nulls[at[i] & is_row]);
  }
  return taken;
}

Indexes OrderOf(const Indexes& numbers, std::size_t count) {
  WorkVector<std::uint32_t> next(count + 1);
  for (const std::uint32_t number : numbers) ++next[number + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  Indexes order(numbers.size());
  for (std::uint32_t row = 0; row < numbers.size(); ++row) order[next[numbers[row]]++] = row;
  return order;
}

Field WithOneZero(const Field& field, bool is_double) {
  if (!is_double) return field;
  Field same{Array<std::int64_t>(field.size()), field.nulls};
  std::ranges::replace_copy(field.values, same.values.begin(), EncodeDouble(-0.0), 0);
  return same;
}

}  // namespace shellcube::query::relation
