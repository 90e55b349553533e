#include "cluster/catalog/id_ranges.h"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

namespace shellcube::cluster {
namespace {

// The nearest whole number that the bound admits. `inward` is 1 for a lower bound and -1 for an
// upper one. It may lie beyond any id.
absl::int128 Admitted(std::string_view bound, bool is_inclusive, int inward) {
  const absl::int128 beyond = absl::int128(1) << 65;
  if (bound.empty()) return -inward * beyond;
  const int sign = absl::ConsumePrefix(&bound, "-") ? -1 : 1;
  const std::size_t point = std::min(bound.find('.'), bound.size());
  std::uint64_t digits = 0;
  // Also Infinity and NaN, which PostgreSQL puts after every number.
  if (!absl::SimpleAtoi(bound.substr(0, point), &digits)) return sign * beyond;
  const bool is_whole = bound.find_first_not_of('0', point + 1) == std::string_view::npos;
  const bool admits_digits = is_whole ? is_inclusive : sign != inward;
  return (sign * absl::int128(digits)) + (admits_digits ? 0 : inward);
}

}  // namespace

bool HoldsRanges(std::string_view type) {
  constexpr std::array<std::string_view, 6> kTypes{
      "int4range", "int8range", "numrange", "int4multirange", "int8multirange", "nummultirange"};
  return std::ranges::contains(kTypes, type.substr(0, type.find('[')));
}

std::vector<IdRange> RangesIn(std::string_view text) {
  // An array's own bounds come before its brace.
  if (text.contains('{')) text.remove_prefix(text.find('{'));
  std::vector<IdRange> ranges;
  for (std::size_t close = 0;;) {
    const std::size_t open = text.find_first_of("[(", close);
    const std::size_t comma = text.find(',', open);
    close = text.find_first_of("])", comma);
    if (close == std::string_view::npos) return ranges;
    const absl::int128 first = std::max<absl::int128>(
        Admitted(text.substr(open + 1, comma - open - 1), text[open] == '[', 1), INT64_MIN);
    const absl::int128 last = std::min<absl::int128>(
        Admitted(text.substr(comma + 1, close - comma - 1), text[close] == ']', -1), INT64_MAX);
    if (first <= last)
      ranges.push_back({static_cast<std::int64_t>(first), static_cast<std::int64_t>(last)});
  }
}

}  // namespace shellcube::cluster
