#include "postgres/pure/value_set.h"

#include <algorithm>

namespace shellcube::postgres {

void AppendRange(pb::ValueSet& set, std::int64_t low, std::int64_t high) {
  const int last = set.bounds_size() - 1;
  if (last > 0 && Int128{low} <= Int128{set.bounds(last)} + 1) {
    set.set_bounds(last, std::max(high, set.bounds(last)));
    return;
  }
  set.add_bounds(low);
  set.add_bounds(high);
}

pb::ValueSet RangeSet(Int128 low, Int128 high) {
  low = std::max<Int128>(low, kLowest);
  high = std::min<Int128>(high, kHighest);
  pb::ValueSet set;
  if (low <= high)
    AppendRange(set, static_cast<std::int64_t>(low), static_cast<std::int64_t>(high));
  return set;
}

pb::ValueSet NullSet() {
  pb::ValueSet set;
  set.set_has_null(true);
  return set;
}

pb::ValueSet SetOf(std::span<std::int64_t> values) {
  if (!std::ranges::is_sorted(values)) std::ranges::sort(values);
  pb::ValueSet set;
  set.mutable_bounds()->Reserve(static_cast<int>(2 * values.size()));
  for (const std::int64_t value : values) AppendRange(set, value, value);
  return set;
}

pb::ValueSet Complement(const pb::ValueSet& set) {
  pb::ValueSet rest;
  rest.set_has_null(!set.has_null());
  Int128 next = kLowest;
  for (int i = 0; i < set.bounds_size(); i += 2) {
    if (next < set.bounds(i)) AppendRange(rest, static_cast<std::int64_t>(next), set.bounds(i) - 1);
    next = Int128{set.bounds(i + 1)} + 1;
  }
  if (next <= kHighest) AppendRange(rest, static_cast<std::int64_t>(next), kHighest);
  return rest;
}

pb::ValueSet Intersection(const pb::ValueSet& a, const pb::ValueSet& b) {
  pb::ValueSet both;
  both.set_has_null(a.has_null() && b.has_null());
  for (int i = 0, j = 0; i < a.bounds_size() && j < b.bounds_size();) {
    const std::int64_t low = std::max(a.bounds(i), b.bounds(j));
    const std::int64_t high = std::min(a.bounds(i + 1), b.bounds(j + 1));
    if (low <= high) AppendRange(both, low, high);
    (a.bounds(i + 1) == high ? i : j) += 2;
  }
  return both;
}

pb::ValueSet Union(const pb::ValueSet& a, const pb::ValueSet& b) {
  return Complement(Intersection(Complement(a), Complement(b)));
}

pb::ValueSet Combined(std::span<const pb::ValueSet* const> sets, SetOperator combine) {
  if (sets.size() == 1) return *sets.front();
  const std::size_t half = sets.size() / 2;
  return combine(Combined(sets.first(half), combine), Combined(sets.subspan(half), combine));
}

pb::ValueSet Preimage(const pb::ValueMap& map, const pb::ValueSet& set) {
  // Values that the map doesn't list go to NULL, so this lists those that are unlike them.
  if (set.has_null()) return Complement(Preimage(map, Complement(set)));
  pb::ValueSet sources;
  sources.set_has_null(map.has_null_to() && Contains(set, map.null_to()));
  auto next_null = map.null_at().begin();
  for (int i = 0; i < map.to_size(); ++i) {
    if (next_null != map.null_at().end() && std::cmp_equal(*next_null, i)) {
      ++next_null;
    } else if (Contains(set, map.to(i))) {
      const std::int64_t from = map.from().empty() ? i : map.from(i);
      AppendRange(sources, from, from);
    }
  }
  return sources;
}

bool IsEmpty(const pb::ValueSet& set) { return !set.has_null() && set.bounds().empty(); }

bool IsEverything(const pb::ValueSet& set) {
  return set.has_null() && set.bounds_size() == 2 && set.bounds(0) == kLowest &&
         set.bounds(1) == kHighest;
}

}  // namespace shellcube::postgres
