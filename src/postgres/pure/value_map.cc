#include "postgres/pure/value_map.h"

#include <algorithm>

namespace shellcube::postgres {

std::vector<Entry> EntriesOf(const pb::ValueMap& map) {
  std::vector<Entry> entries{{.to = map.has_null_to() ? Value(map.null_to()) : Value()}};
  entries.reserve(map.to().size() + 1UZ);
  for (int i = 0; i < map.to_size(); ++i)
    entries.emplace_back(map.from().empty() ? i : map.from(i), map.to(i));
  for (const std::uint32_t place : map.null_at()) entries[place + 1].to.reset();
  return entries;
}

std::vector<Entry> Composed(const pb::ValueMap& first, std::span<const Entry> second) {
  const auto after = [&](std::int64_t value) {
    const auto place = static_cast<std::size_t>(value);
    if (place < second.size() && second[place].from == value) return second[place].to;
    const auto found = std::ranges::lower_bound(second, Value(value), {}, &Entry::from);
    return found != second.end() && found->from == value ? found->to : Value();
  };
  std::vector<Entry> both = EntriesOf(first);
  for (Entry& entry : both) entry.to = entry.to.and_then(after);
  return both;
}

}  // namespace shellcube::postgres
