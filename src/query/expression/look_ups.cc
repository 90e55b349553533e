#include "query/expression/look_ups.h"

#include <algorithm>

#include "query/expression/expression.h"

namespace shellcube::query {
namespace {

constexpr std::uint64_t kMostStretches = 1 << 19;  // For as many labels as a level may have.
constexpr std::uint64_t kEntriesASearch = 24;      // They take as long to index.

std::uint64_t KeyAt(const pb::ValueMap& map, int place) {
  return map.from().empty() ? place : map.from(place);
}

std::uint64_t StretchesOf(const pb::ValueMap& map) {
  return ((KeyAt(map, std::max(map.to_size() - 1, 0)) - KeyAt(map, 0)) / 32) + 2;
}

}  // namespace

LookUps::LookUps(const pb::Expr& expr) {
  for (const pb::Expr* part = &expr; part->op() == pb::Expr::LOOKUP; part = &part->args(0)) {
    const pb::ValueMap& map = part->map();
    const std::uint64_t stretches = StretchesOf(map);
    maps_.emplace_back(
        &map, KeyAt(map, 0),
        stretches > kMostStretches ? ~0UL : (stretches + map.to_size()) / kEntriesASearch);
  }
  std::ranges::reverse(maps_);
}

Value LookUps::Search(Map& map, Value value) {
  const pb::ValueMap& message = *map.message;
  if (map.searches_left-- != 0) return LookUp(message, value);
  WorkVector<Stretch> stretches(StretchesOf(message));
  map.values.reserve(message.to_size());
  auto next_null = message.null_at().begin();
  for (int place = 0; place < message.to_size(); ++place) {
    if (next_null != message.null_at().end() && std::cmp_equal(*next_null, place)) {
      ++next_null;
      continue;
    }
    const std::uint64_t offset = KeyAt(message, place) - map.first;
    stretches[offset / 32].has_value |= 1U << (offset % 32);
    map.values.push_back(message.to(place));
  }
  for (std::uint32_t count = 0; Stretch& stretch : stretches)
    stretch.before = std::exchange(count, count + std::popcount(stretch.has_value));
  map.stretches = std::move(stretches);
  return LookUp(message, value);
}

}  // namespace shellcube::query
