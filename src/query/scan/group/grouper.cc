#include "query/scan/group/grouper.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "base/work.h"

namespace shellcube::query::scan {

Groups Groups::Where(const Word* bits, std::size_t kept, bool invert) const {
  Groups some = *this;
  some.rows = kept;
  if (bits != nullptr && ids != nullptr && kept != rows && kept != 0) {
    auto* out = Take<std::uint32_t>(kept);
    fragment::Keep(ids, rows, bits, invert, out);
    some.ids = out;
  }
  return some;
}

Groups Groups::At(std::span<const std::uint16_t> listed) const {
  Groups some = *this;
  some.rows = listed.size();
  if (ids == nullptr) return some;
  auto* out = Take<std::uint32_t>(listed.size());
  std::ranges::transform(listed, out, [this](std::size_t row) { return ids[row]; });
  some.ids = out;
  return some;
}

Grouper::Grouper(const pb::Cuboid& cuboid) : groups_(cuboid.sets_size()) {
  std::set<std::uint32_t> alone;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    if (set.keys_size() == 1) alone.insert(set.keys(0));
  }
  std::map<std::uint32_t, std::size_t> readers;
  for (const pb::GroupingSet& asked : cuboid.sets()) {
    Set& set = sets_.emplace_back();
    for (const std::uint32_t key : asked.keys()) {
      const auto [reader, is_new] = readers.try_emplace(key, keys_.size());
      if (is_new) {
        keys_.emplace_back(cuboid.keys(static_cast<int>(key)),
                           alone.contains(key) ? ValueNumbering() : ValueNumbering::OfDigits());
      }
      set.keys.push_back(reader->second);
    }
    if (set.keys.size() > 1) set.tuples.emplace(set.keys.size());
  }
  digits_.resize(keys_.size());
}

void Grouper::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
}

Result<std::span<const Groups>> Grouper::Read(Selection& selection) {
  for (auto [key, digits] : std::views::zip(keys_, digits_)) {
    digits.numbers = SC_TRY(key.Read(selection));
    digits.count = key.count();
  }
  for (std::size_t index = 0; index < sets_.size(); ++index) {
    Checkpoint();
    Set& set = sets_[index];
    Groups& groups = groups_[index] = {.rows = selection.size()};
    absl::InlinedVector<Digits, 8> digits;
    for (const std::size_t key : set.keys) {
      digits.push_back(digits_[key]);
      groups.ids = digits_[key].numbers;
    }
    if (set.tuples) {
      auto* ids = Take<std::uint32_t>(selection.size());
      set.tuples->NumberAll(digits, selection.size(), ids);
      groups.ids = ids;
    }
    groups.count = GroupCount(index);
    if (groups.count == 1) groups = {.rows = groups.rows, .count = 1};
  }
  return groups_;
}

std::size_t Grouper::GroupCount(std::size_t set) const {
  const auto& [keys, tuples] = sets_[set];
  if (tuples) return tuples->size();
  return keys.empty() ? 1 : keys_[keys[0]].count();
}

std::vector<Column> Grouper::Keys(std::size_t set, std::uint32_t first) const {
  WorkVector<std::uint32_t> groups(GroupCount(set) - first);
  std::ranges::iota(groups, first);
  return Keys(set, groups);
}

std::vector<Column> Grouper::Keys(std::size_t set, std::span<const std::uint32_t> groups) const {
  const auto& [keys, tuples] = sets_[set];
  std::vector<Column> columns;
  WorkVector<std::uint32_t> numbers(groups.begin(), groups.end());
  for (std::size_t position = 0; position < keys.size(); ++position) {
    if (tuples) {
      std::ranges::transform(
          groups, numbers.begin(),
          [all = tuples->NumbersOf(position)](std::uint32_t group) { return all[group]; });
    }
    columns.push_back(keys_[keys[position]].ValuesOf(numbers));
  }
  return columns;
}

std::size_t Grouper::HashedGroups(std::size_t set) const {
  const auto& tuples = sets_[set].tuples;
  return tuples && tuples->hashes() ? tuples->size() : 0;
}

std::vector<std::size_t> Grouper::KeyValues(std::size_t set) const {
  std::vector<std::size_t> values;
  for (const std::size_t key : sets_[set].keys) values.push_back(keys_[key].count());
  return values;
}

std::size_t Grouper::memory_bytes() const {
  std::size_t bytes = 0;
  for (const KeyReader& key : keys_) bytes += key.memory_bytes();
  for (const Set& set : sets_) bytes += set.tuples ? set.tuples->memory_bytes() : 0;
  return bytes;
}

}  // namespace shellcube::query::scan
