#include "query/value_tables.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "query/expression.h"

namespace shellcube::query {
namespace {

// How many of `sorted` are below `value`, found without branches that depend on it.
template <class T>
std::size_t CountBelow(std::span<const T> sorted, T value) {
  if (sorted.empty()) return 0;
  std::size_t low = 0;
  for (std::size_t count = sorted.size(); count > 1; count -= count / 2) {
    low += (count / 2) * static_cast<std::size_t>(sorted[low + (count / 2) - 1] < value);
  }
  return low + static_cast<std::size_t>(sorted[low] < value);
}

}  // namespace

bool InBounds(std::span<const std::int64_t> bounds, std::int64_t value) {
  const std::size_t below = CountBelow(bounds, value);
  return below < bounds.size() && ((below % 2 == 1) | (bounds[below] == value));
}

std::vector<std::uint64_t> BitmapOf(std::span<const std::int64_t> bounds, std::size_t rows) {
  if (bounds.empty() || bounds.size() > 16 * rows) return {};
  const auto offset = [&](std::size_t i) {
    return static_cast<std::uint64_t>(bounds[i]) - static_cast<std::uint64_t>(bounds[0]);
  };
  if (offset(bounds.size() - 1) / 64 > 4 * rows) return {};
  std::vector<std::uint64_t> bitmap((offset(bounds.size() - 1) / 64) + 2);
  constexpr std::uint64_t kAll = ~std::uint64_t{0};
  for (std::size_t i = 0; i < bounds.size(); i += 2) {
    for (std::uint64_t at = offset(i), last = offset(i + 1); at <= last; at = (at | 63) + 1) {
      bitmap[at / 64] |= (kAll << (at % 64)) & (kAll >> (63 - (std::min(last, at | 63) % 64)));
    }
  }
  return bitmap;
}

Column Lookup(const pb::ValueMap& map, const Column& arg) {
  const std::span<const std::int64_t> from = map.from();
  const std::span<const std::int64_t> to = map.to();
  const std::span<const std::uint32_t> null_at = map.null_at();
  const auto first = static_cast<std::uint64_t>(from.empty() ? 0 : from.front());
  const bool has_gaps =
      !from.empty() && static_cast<std::uint64_t>(from.back()) - first != from.size() - 1;

  Column result;
  result.resize(arg.size());
  for (std::size_t row = 0; row < arg.size(); ++row) {
    const std::int64_t value = arg.values[row];
    const std::size_t at =
        has_gaps ? CountBelow(from, value) : static_cast<std::uint64_t>(value) - first;
    if (arg.nulls[row] != 0) {
      result.values[row] = map.null_to();
      result.nulls[row] = map.has_null_to() ? 0 : 1;
    } else if (at >= to.size() || (has_gaps && from[at] != value) ||
               std::ranges::binary_search(null_at, at)) {
      result.nulls[row] = 1;
    } else {
      result.values[row] = to[at];
    }
  }
  return result;
}

bool Contains(const pb::ValueSet& set, Value value) {
  return value ? InBounds(set.bounds(), *value) : set.has_null();
}

double PowerOfTen(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<double, kMaxExactPower + 1> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  return kPowers[static_cast<std::size_t>(exponent)];
}

double ScaledToDouble(std::int64_t value, int scale) {
  constexpr std::int64_t kMaxExact = std::int64_t{1} << 53;
  if (scale == 0 || (value <= kMaxExact && value >= -kMaxExact && scale <= kMaxExactPower)) {
    return static_cast<double>(value) / PowerOfTen(scale);
  }
  const std::string text = absl::StrCat(value, "e-", scale);
  double result = 0;
  std::from_chars(text.data(), text.data() + text.size(), result);
  return result;
}

}  // namespace shellcube::query
