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
    : cuboid_(cuboid),
      sets_(cuboid.sets_size()),
      groups_(cuboid.sets_size()),
      may_number_all_(may_number_all) {
  for (auto [asked, set] : std::views::zip(cuboid.sets(), sets_)) {
    for (const auto [position, index] : std::views::enumerate(asked.aggregates())) {
      if (CountsEveryRow(cuboid.aggregates(static_cast<int>(index)))) set.count = position;
    }
    may_number_all_ = may_number_all_ && (asked.keys().empty() || set.count);
  }
  ChooseReaders({});
}

void Grouper::ChooseReaders(const Paths& paths) {
  std::vector<std::vector<const pb::Expr*>> read(sets_.size());
  std::set<const pb::Expr*> alone;
  for (auto [index, asked, set, own] :
       std::views::zip(std::views::iota(0UZ), cuboid_.sets(), sets_, read)) {
    set.origins.clear();
    for (const auto [place, key] : std::views::enumerate(asked.keys())) {
      const pb::Expr& expr = cuboid_.keys(static_cast<int>(key));
      const PathKey* path = paths.empty() ? nullptr : paths[index][place];
      const std::size_t position =
          path != nullptr ? std::ranges::find(own, &path->expr()) - own.begin() : own.size();
      if (position == own.size()) own.push_back(path != nullptr ? &path->expr() : &expr);
      set.origins.emplace_back(position, path, static_cast<ColumnId>(expr.value()));
    }
    if (own.size() == 1) alone.insert(own[0]);
  }
  keys_.clear();
  std::map<const pb::Expr*, std::size_t> readers;
  for (auto [set, own] : std::views::zip(sets_, read)) {
    set.keys.clear();
    for (const pb::Expr* key : own) {
      const auto [reader, is_new] = readers.try_emplace(key, keys_.size());
      if (is_new)
        keys_.emplace_back(*key,
                           alone.contains(key) ? ValueNumbering() : ValueNumbering::OfDigits());
      set.keys.push_back(reader->second);
    }
    set.tuples.reset();
    if (set.keys.size() > 1) set.tuples.emplace(set.keys.size());
  }
  digits_.resize(keys_.size());
}

Grouper::Paths Grouper::FindPaths(Source& source) {
  const auto path_of = [&](const auto& keys, const pb::Expr& key) -> const PathKey* {
    std::optional<PathKey> path = PathKey::Among(keys, key, source);
    if (!path) return nullptr;
    const auto known = std::ranges::find(paths_, path->expr().value(),
                                         [](const PathKey& one) { return one.expr().value(); });
    if (known != paths_.end()) return &*known;
    return path->Suits(source) ? &paths_.emplace_back(*std::move(path)) : nullptr;
  };
  Paths paths;
  for (const pb::GroupingSet& set : cuboid_.sets()) {
    Checkpoint();
    absl::InlinedVector<const pb::Expr*, 8> keys;
    for (const std::uint32_t key : set.keys()) keys.push_back(&cuboid_.keys(static_cast<int>(key)));
    for (auto& own = paths.emplace_back(); const pb::Expr* key : keys)
      own.push_back(path_of(keys, *key));
  }
  return paths;
}

bool Grouper::Bind(Source& source) {
  if (std::exchange(may_find_paths_, false)) {
    if (const Paths paths = FindPaths(source); !paths_.empty()) ChooseReaders(paths);
  } else if (!std::ranges::all_of(paths_, [&](auto& path) { return path.Suits(source); })) {
    return false;
  }
  for (KeyReader& key : keys_) key.Bind(source);
  joined_.BeginSource();
  return true;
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
    if (index != 0) Checkpoint();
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
  std::vector<Column> asked;
  for (const auto& [position, path, level] : sets_[set].origins) {
    Column& read = columns[position];
    asked.push_back(path != nullptr ? path->LabelsOf(level, read) : std::move(read));
  }
  return asked;
}

std::size_t Grouper::HashedGroups(std::size_t set) const {
  const auto& tuples = sets_[set].tuples;
  return tuples && tuples->hashes() ? tuples->size() : 0;
}

std::vector<std::size_t> Grouper::KeyValues(std::size_t set) const {
  std::vector<std::size_t> values;
  for (const Origin& origin : sets_[set].origins)
    values.push_back(keys_[sets_[set].keys[origin.position]].count());
  return values;
}

std::size_t Grouper::memory_bytes() const {
  std::size_t bytes = 0;
  for (const KeyReader& key : keys_) bytes += key.memory_bytes();
  for (const Set& set : sets_) bytes += set.tuples ? set.tuples->memory_bytes() : 0;
  return bytes;
}

}  // namespace shellcube::query::scan
