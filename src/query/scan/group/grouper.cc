#include "query/scan/group/grouper.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/work.h"
#include "fragment/members.h"
#include "query/scan/values.h"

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

KeyReader::KeyReader(const pb::Expr& expr)
    : expr_(expr), is_of_entity_(IsOfEntity(expr)), level_(expr), formula_(expr) {}

void KeyReader::Bind(Source& source) {
  if (is_bucket()) {
    buckets_.emplace(expr_, source);
  } else if (is_of_entity_) {
    entity_values_ = EvaluateEntities(expr_, source.entities);
    of_entity_.assign(entity_values_.size(), kUnnumbered);
  } else {
    is_of_level_ = level_.Bind(source);
  }
}

Column KeyReader::ValuesOf(std::span<const std::uint32_t> numbers) const {
  Column values;
  if (is_bucket()) {
    values.values.assign(numbers.begin(), numbers.end());
    values.nulls.resize(numbers.size());
  } else {
    fragment::TakeRows(numbering_.values(), numbers, values);
  }
  return values;
}

Result<const std::uint32_t*> KeyReader::Read(Selection& selection) {
  auto* numbers = Take<std::uint32_t>(selection.size());
  if (buckets_) {
    SC_TRY(buckets_->Read(selection, numbers));
  } else if (is_of_level_) {
    level_.Read(selection, numbering_, numbers);
  } else if (is_of_entity_) {
    selection.ReadEntities(numbers, [this](std::span<std::uint32_t> entities) {
      Translate(of_entity_, entities,
                [this](std::uint32_t entity) { return numbering_.Number(entity_values_[entity]); });
    });
  } else {
    SC_TRY(formula_.Read(selection, numbering_, numbers));
  }
  return numbers;
}

Grouper::Grouper(const pb::Cuboid& cuboid) : groups_(cuboid.sets_size()) {
  std::map<std::uint32_t, std::size_t> readers;
  std::map<std::pair<std::size_t, std::size_t>, std::size_t> known;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    std::size_t prefix = kNoPrefix;
    for (const std::uint32_t key : set.keys()) {
      const auto [reader, is_new_key] = readers.try_emplace(key, keys_.size());
      if (is_new_key) keys_.emplace_back(cuboid.keys(static_cast<int>(key)));
      const auto [found, is_new] = known.try_emplace({prefix, reader->second}, prefixes_.size());
      if (is_new) prefixes_.push_back({.shorter = prefix, .key = reader->second});
      prefix = found->second;
    }
    sets_.push_back(prefix);
  }
  key_numbers_.resize(keys_.size());
}

void Grouper::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
}

Result<std::span<const Groups>> Grouper::Read(Selection& selection) {
  for (std::size_t key = 0; key < keys_.size(); ++key) {
    key_numbers_[key] = SC_TRY(keys_[key].Read(selection));
  }
  for (Prefix& prefix : prefixes_) {
    Checkpoint();
    prefix.ids = key_numbers_[prefix.key];
    prefix.follows_segments = keys_[prefix.key].follows_segments();
    if (prefix.shorter == kNoPrefix) continue;
    const Prefix& shorter = prefixes_[prefix.shorter];
    prefix.follows_segments = prefix.follows_segments && shorter.follows_segments;
    auto* ids = Take<std::uint32_t>(selection.size());
    prefix.pairs.NumberAll({.numbers = shorter.ids, .distinct = CountOf(shorter)},
                           {.numbers = prefix.ids, .distinct = keys_[prefix.key].count()},
                           selection.size(), ids);
    prefix.ids = ids;
  }
  for (std::size_t set = 0; set < sets_.size(); ++set) {
    const std::size_t count = GroupCount(set);
    groups_[set] = {.ids = count == 1 ? nullptr : prefixes_[sets_[set]].ids,
                    .rows = selection.size(),
                    .count = count,
                    .follow_segments = count == 1 || prefixes_[sets_[set]].follows_segments};
  }
  return groups_;
}

std::size_t Grouper::CountOf(const Prefix& prefix) const {
  return prefix.shorter == kNoPrefix ? keys_[prefix.key].count() : prefix.pairs.size();
}

std::size_t Grouper::GroupCount(std::size_t set) const {
  return sets_[set] == kNoPrefix ? 1 : CountOf(prefixes_[sets_[set]]);
}

std::vector<Column> Grouper::Keys(std::size_t set, std::uint32_t first) const {
  std::vector<Column> keys;
  std::vector<std::uint32_t> ids(GroupCount(set) - first);
  std::ranges::iota(ids, first);
  for (std::size_t at = sets_[set]; at != kNoPrefix; at = prefixes_[at].shorter) {
    const Prefix& prefix = prefixes_[at];
    std::vector<std::uint32_t> numbers = ids;
    if (prefix.shorter != kNoPrefix) {
      for (std::uint32_t& number : numbers) number = prefix.pairs.rights()[number];
      for (std::uint32_t& id : ids) id = prefix.pairs.lefts()[id];
    }
    keys.push_back(keys_[prefix.key].ValuesOf(numbers));
  }
  std::ranges::reverse(keys);
  return keys;
}

std::size_t Grouper::HashedGroups(std::size_t set) const {
  return sets_[set] != kNoPrefix && prefixes_[sets_[set]].pairs.hashes() ? GroupCount(set) : 0;
}

std::vector<std::size_t> Grouper::KeyValues(std::size_t set) const {
  std::vector<std::size_t> values;
  for (std::size_t at = sets_[set]; at != kNoPrefix; at = prefixes_[at].shorter) {
    values.push_back(keys_[prefixes_[at].key].count());
  }
  std::ranges::reverse(values);
  return values;
}

std::size_t Grouper::memory_bytes() const {
  std::size_t bytes = 0;
  for (const KeyReader& key : keys_) bytes += key.memory_bytes();
  for (const Prefix& prefix : prefixes_) bytes += prefix.pairs.memory_bytes();
  return bytes;
}

}  // namespace shellcube::query::scan
