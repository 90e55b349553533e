#include "query/scan/group/grouper.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "base/work.h"
#include "query/aggregate/states.h"
#include "query/merge/grouping.h"

namespace shellcube::query::scan {

namespace {

// More would miss the first-level cache, where the groups that have rows might not.
constexpr std::size_t kMostCellsNumbered = 4096;
// Each empty group takes time at the end, and room in each band's distinct counts.
constexpr std::size_t kCellsAGroup = 4;
// Fewer are read as quickly one at a time.
constexpr int kFewestJoinedLevels = 4;

bool CountsEveryRow(const pb::Aggregate& aggregate) {
  return (aggregate.function() == pb::Aggregate::COUNT ||
          aggregate.function() == pb::Aggregate::COUNT_ENTITIES) &&
         aggregate.args().empty() && !aggregate.has_filter();
}

}  // namespace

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

Grouper::Grouper(const pb::Cuboid& cuboid, bool may_number_all)
    : groups_(cuboid.sets_size()), may_number_all_(may_number_all) {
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
    for (const auto [position, index] : std::views::enumerate(asked.aggregates())) {
      if (CountsEveryRow(cuboid.aggregates(static_cast<int>(index)))) set.count = position;
    }
    may_number_all_ = may_number_all_ && (set.keys.empty() || set.count);
  }
  digits_.resize(keys_.size());
}

void Grouper::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
  joined_.BeginSource();
}

bool Grouper::IsDense(const Set& set, Selection& selection) const {
  std::size_t cells = 1;
  for (const std::size_t key : set.keys) {
    const SliceColumn* level = keys_[key].bare_level();
    if (level == nullptr || (cells *= level->labels.size) > kMostCellsNumbered) return false;
  }
  // A slice that has only a few rows doesn't repay the look.
  const std::size_t rows = selection.size();
  if (set.keys.empty() || rows < std::max<std::size_t>(cells, 512)) return false;
  const ScratchFrame frame;
  auto* joined = Take<std::uint32_t>(rows);
  auto* codes = Take<std::uint32_t>(rows);
  for (const std::size_t key : set.keys) {
    SliceColumn& level = *keys_[key].bare_level();
    selection.ReadCodes(level, codes);
    JoinIndexes(
        {.low = codes, .high = key == set.keys[0] ? nullptr : joined, .stride = level.labels.size},
        rows, joined);
  }
  auto* seen = Take<std::uint8_t>(cells);
  std::fill_n(seen, cells, 0);
  for (const std::uint32_t cell : std::span(joined, rows)) seen[cell] = 1;
  return kCellsAGroup * std::reduce(seen, seen + cells, 0U) >= cells;
}

void Grouper::ChooseDenseSets(Selection& selection) {
  for (Set& set : sets_) {
    Checkpoint();
    set.numbers_all = IsDense(set, selection);
    if (!set.numbers_all) continue;
    has_empty_groups_ = true;
    for (const std::size_t key : set.keys) keys_[key].NumberAllCodes();
  }
}

void Grouper::DropEmpty(std::size_t set, GroupTable& table) const {
  if (!has_empty_groups_ || sets_[set].keys.empty()) return;
  const std::int64_t* counts = table.aggregates[*sets_[set].count].column.values.data();
  WorkVector<std::uint32_t> kept(table.rows + 1);
  std::size_t size = 0;
  for (std::uint32_t group = 0; group < table.rows; ++group) {
    kept[size] = group;
    size += counts[group] != 0 ? 1 : 0;
  }
  if (std::exchange(table.rows, size) == size) return;
  kept.resize(size);
  for (Column& key : table.keys) key = Gather(key, kept);
  for (States& states : table.aggregates) states = Gather(states, kept);
}

bool Grouper::MayJoinLevels() const {
  const auto is_joined = [](const KeyReader& key) { return key.numbered_level() != nullptr; };
  return sets_.size() == 1 && sets_[0].keys.size() <= kMostSummedLevels &&
         std::ranges::count_if(keys_, is_joined) >= kFewestJoinedLevels;
}

Status Grouper::ReadKey(std::size_t key, Selection& selection) {
  digits_[key].numbers = SC_TRY(keys_[key].Read(selection));
  digits_[key].count = keys_[key].count();
  return {};
}

const std::uint32_t* Grouper::NumberJoined(Set& set, Selection& selection) {
  absl::InlinedVector<Digits, kMostSummedLevels> counts;
  absl::InlinedVector<LevelCells::Key, kMostSummedLevels> keys;
  for (const std::size_t key : set.keys) {
    counts.push_back({.count = keys_[key].count()});
    keys.push_back({.level = keys_[key].numbered_level(), .digits = digits_[key].numbers});
  }
  const std::span radices = set.tuples->RadicesOfCells(counts);
  if (radices.empty()) return nullptr;
  auto* cells = Take<std::uint32_t>(selection.size());
  joined_.Read(selection, keys, radices, cells);
  set.tuples->NumberCells({cells, selection.size()});
  return cells;
}

Result<std::span<const Groups>> Grouper::Read(Selection& selection) {
  if (std::exchange(may_number_all_, false)) ChooseDenseSets(selection);
  const bool may_join = MayJoinLevels();
  absl::InlinedVector<std::size_t, kMostSummedLevels> unread;
  for (std::size_t key = 0; key < keys_.size(); ++key) {
    if (may_join && keys_[key].numbered_level() != nullptr) {
      unread.push_back(key);
    } else {
      SC_TRY(ReadKey(key, selection));
    }
  }
  if (const std::uint32_t* ids = may_join ? NumberJoined(sets_[0], selection) : nullptr) {
    const std::size_t count = GroupCount(0);
    groups_[0] = {.ids = count == 1 ? nullptr : ids, .rows = selection.size(), .count = count};
    return groups_;
  }
  for (const std::size_t key : unread) SC_TRY(ReadKey(key, selection));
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
      if (set.numbers_all && set.tuples->size() == 0) set.tuples->NumberAllCells(digits);
      set.tuples->NumberAll(digits, selection.size(), ids);
      groups.ids = ids;
    }
    groups.count = GroupCount(index);
    if (groups.count == 1) groups = {.rows = groups.rows, .count = 1};
  }
  return groups_;
}

std::size_t Grouper::GroupCount(std::size_t set) const {
  const auto& keys = sets_[set].keys;
  const auto& tuples = sets_[set].tuples;
  if (tuples) return tuples->size();
  return keys.empty() ? 1 : keys_[keys[0]].count();
}

std::vector<Column> Grouper::Keys(std::size_t set, std::uint32_t first) const {
  WorkVector<std::uint32_t> groups(GroupCount(set) - first);
  std::ranges::iota(groups, first);
  return Keys(set, groups);
}

std::vector<Column> Grouper::Keys(std::size_t set, std::span<const std::uint32_t> groups) const {
  const auto& keys = sets_[set].keys;
  const auto& tuples = sets_[set].tuples;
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
