#include "query/cells/counter.h"

#include <algorithm>
#include <ranges>

#include "query/cells/tallier.h"
#include "query/expression/expression.h"
#include "query/scan/values.h"

namespace shellcube::query::cells {
namespace {

using scan::kUnnumbered;

// What counting takes, with the cells out of the cache.
constexpr double kSliceNs = 5000;
constexpr double kPieceNs = 12;
constexpr double kEntryNs = 0.6;
constexpr double kWordNs = 0.5;
constexpr double kEntityNs = 1.5;  // For each key or test that is of the entity.

const Axis* AxisWith(const Cells& cells, ColumnId level) {
  const auto found = std::ranges::find_if(
      cells.axes, [=](const Axis& axis) { return axis.LabelsOf(level) != nullptr; });
  return found == cells.axes.end() ? nullptr : &*found;
}

// Null if the main cells have the level.
const Cells* ConstantWith(const Found& found, ColumnId level) {
  if (found.main->shape.HasAxisWith(level)) return nullptr;
  const auto cells = std::ranges::find_if(
      found.constants, [=](const auto& constant) { return constant->shape.HasAxisWith(level); });
  return cells == found.constants.end() ? nullptr : cells->get();
}

// Gives no words if all do.
WorkVector<Word> PassingEntities(const Question& question, const Found& found,
                                 const scan::Entities& entities) {
  const std::size_t words = found.main->words();
  WorkVector<Word> passing;
  const auto require = [&](WorkVector<Word> set) {
    if (!passing.empty()) fragment::Intersect(set.data(), passing.data(), false, words, set.data());
    passing = std::move(set);
  };
  for (const auto& constant : found.constants) {
    const auto is_for_it = [&](const Question::Test& test) {
      return ConstantWith(found, test.column) == constant.get();
    };
    if (std::ranges::none_of(question.tests, is_for_it)) continue;
    WorkVector<Word> set(words + fragment::kWriteAhead);
    const std::optional<Choice> choice = Choose(*constant, question.tests);
    SC_CHECK(choice);
    for (const Choice::Piece& piece : choice->pieces) AddEntities(*constant, piece, set.data());
    require(std::move(set));
  }
  for (const pb::Expr* test : question.entity_tests)
    require(scan::PassingEntities(*test, entities));
  return passing;
}

// The pieces, in order of their groups.
struct Sorted {
  std::vector<Choice::Piece> pieces;
  WorkVector<std::uint32_t> ends;  // Of each group.
  std::size_t filled = 0;          // How many groups have a piece.
};

Sorted SortByGroup(std::span<const Choice::Piece> pieces, std::span<const std::uint32_t> groups,
                   std::size_t group_count) {
  Sorted sorted{std::vector<Choice::Piece>(pieces.size()), WorkVector<std::uint32_t>(group_count)};
  for (const std::uint32_t group : groups) sorted.filled += sorted.ends[group]++ == 0 ? 1 : 0;
  std::exclusive_scan(sorted.ends.begin(), sorted.ends.end(), sorted.ends.begin(), 0U);
  for (const auto& [piece, group] : std::views::zip(pieces, groups)) {
    sorted.pieces[sorted.ends[group]++] = piece;
  }
  return sorted;
}

std::uint32_t FactsOf(const Cells& cells, std::span<const Choice::Piece> pieces) {
  std::uint32_t facts = 0;
  for (const Choice::Piece& piece : pieces) {
    facts += piece.is_whole ? cells.cells[piece.cell].facts : piece.end - piece.begin;
  }
  return facts;
}

}  // namespace

WorkVector<std::uint32_t> Combinations::Number(std::span<const Key> keys, std::size_t rows) {
  if (keys.size() < 2) {
    size_ = keys.empty() ? 1 : keys[0].count;
    return keys.empty() ? WorkVector<std::uint32_t>(rows)
                        : keys[0].numbers | std::ranges::to<WorkVector<std::uint32_t>>();
  }
  if (!tuples_) tuples_.emplace(keys.size());
  WorkVector<std::uint32_t> numbers(rows);
  for (std::size_t first = 0; first < rows; first += scan::kBlockRows) {
    const scan::ScratchFrame frame;
    const std::size_t some = std::min(scan::kBlockRows, rows - first);
    absl::InlinedVector<scan::Digits, 4> digits;
    for (const Key& key : keys) {
      auto* padded = scan::Take<std::uint32_t>(some);
      std::copy_n(&key.numbers[first], some, padded);
      digits.push_back({.numbers = padded, .count = key.count});
    }
    auto* out = scan::Take<std::uint32_t>(some);
    tuples_->NumberAll(digits, some, out);
    std::copy_n(out, some, &numbers[first]);
  }
  size_ = tuples_->size();
  return numbers;
}

double CountingNs(const Question& question, std::size_t sets, const Found& found,
                  const Choice& choice) {
  const Cells& cells = *found.main;
  std::size_t bitmaps = 0;
  std::size_t entries = 0;
  for (const Choice::Piece& piece : choice.pieces) {
    ReadsBitmap(cells, piece) ? ++bitmaps : entries += piece.end - piece.begin;
  }
  const bool has_entity_keys = std::ranges::any_of(
      question.keys, [&](const Question::Key& key) { return ConstantWith(found, key.column); });
  const double each_set = (kPieceNs * static_cast<double>(choice.pieces.size())) +
                          ((has_entity_keys ? 3 : 1) * kEntryNs * static_cast<double>(entries)) +
                          (kWordNs * static_cast<double>(bitmaps * cells.words()));
  const std::size_t of_entities = found.constants.size() + question.entity_tests.size();
  return kSliceNs + (each_set * static_cast<double>(sets)) +
         (kEntityNs * static_cast<double>(of_entities * cells.entities));
}

bool CountsFacts(const Question& question, const Found& found) {
  const auto is_constant = [&](const auto& part) { return ConstantWith(found, part.column); };
  return question.entity_tests.empty() && std::ranges::none_of(question.keys, is_constant) &&
         std::ranges::none_of(question.tests, is_constant);
}

Counter::Counter(const pb::Cuboid& cuboid, const Question& question)
    : cuboid_(cuboid),
      question_(question),
      numberings_(question.keys.size()),
      sets_(cuboid.sets_size()) {
  for (const auto& [expr, column] : question.keys) look_ups_.emplace_back(*expr);
  for (auto [asked, set] : std::views::zip(cuboid.sets(), sets_)) {
    if (asked.keys().empty()) set.entities = set.facts = {0};
  }
}

void Counter::Add(const Found& found, const Choice& choice, const scan::Entities& entities,
                  bool with_facts) {
  if (choice.pieces.empty()) return;
  const WorkVector<Word> passing = PassingEntities(question_, found, entities);
  std::vector<KeyNumbers> keys;
  for (std::size_t key = 0; key < numberings_.size(); ++key) {
    keys.push_back(NumberKey(key, found, choice));
  }
  for (std::size_t set = 0; set < sets_.size(); ++set) {
    AddToSet(set, keys, *found.main, choice, passing, with_facts);
  }
}

Counter::KeyNumbers Counter::NumberKey(std::size_t key, const Found& found, const Choice& choice) {
  const auto [expr, column] = question_.keys[key];
  const Cells* constant = ConstantWith(found, column);
  const Axis& axis = *AxisWith(constant != nullptr ? *constant : *found.main, column);
  Numbers numbers;
  if (constant != nullptr) {
    numbers.assign(constant->member_of.begin(), constant->member_of.end());
  } else {
    numbers.resize(choice.pieces.size());
    std::ranges::transform(choice.pieces, numbers.begin(),
                           [&](const Choice::Piece& piece) { return axis.of_cells[piece.cell]; });
  }
  const std::size_t count = numbers.size();
  numbers.resize(count + fragment::kWriteAhead);
  Numbers of_member(axis.members, kUnnumbered);
  const fragment::PackedInts& labels = *axis.LabelsOf(column);
  scan::Translate(of_member, std::span(numbers).first(count), [&](std::uint32_t member) {
    return numberings_[key].Number(look_ups_[key](labels.Nullable(member)));
  });
  numbers.resize(count);
  return {.numbers = std::move(numbers), .is_of_entity = constant != nullptr};
}

// Pieces are grouped by some of the set's keys, and entities by the others.
void Counter::AddToSet(std::size_t index, std::span<const KeyNumbers> keys, const Cells& cells,
                       const Choice& choice, std::span<const Word> passing, bool with_facts) {
  const auto& set_keys = cuboid_.sets(static_cast<int>(index)).keys();
  std::vector<Combinations::Key> of_pieces;
  std::vector<Combinations::Key> of_entities;
  for (const std::uint32_t key : set_keys) {
    (keys[key].is_of_entity ? of_entities : of_pieces)
        .emplace_back(keys[key].numbers, numberings_[key].values().size());
  }
  Combinations outer;
  Combinations inner;
  const Numbers piece_groups = outer.Number(of_pieces, choice.pieces.size());
  const Numbers entity_groups = inner.Number(of_entities, of_entities.empty() ? 0 : cells.entities);
  const Sorted sorted = SortByGroup(choice.pieces, piece_groups, outer.size());

  Tallier tallier(cells, passing, entity_groups, inner.size(), sorted.filled);
  WorkVector<Tallier::Tally> tallies;
  Numbers outer_groups;
  Numbers facts;
  for (std::uint32_t group = 0, begin = 0; group < outer.size(); begin = sorted.ends[group++]) {
    if (begin == sorted.ends[group]) continue;
    const auto pieces = std::span(sorted.pieces).first(sorted.ends[group]).subspan(begin);
    tallier.Count(pieces, tallies);
    while (outer_groups.size() < tallies.size()) outer_groups.push_back(group);
    if (with_facts) facts.push_back(FactsOf(cells, pieces));
  }
  if (tallies.empty()) return;

  std::vector<Numbers> numbers(set_keys.size(), Numbers(tallies.size()));
  std::vector<Combinations::Key> all;
  for (std::size_t outer_key = 0, inner_key = 0; const std::uint32_t key : set_keys) {
    Numbers& own = numbers[all.size()];
    for (std::size_t i = 0; i < own.size(); ++i) {
      own[i] = keys[key].is_of_entity ? inner.NumberOf(inner_key, tallies[i].group)
                                      : outer.NumberOf(outer_key, outer_groups[i]);
    }
    ++(keys[key].is_of_entity ? inner_key : outer_key);
    all.emplace_back(own, numberings_[key].values().size());
  }
  Set& set = sets_[index];
  const Numbers groups = set.groups.Number(all, tallies.size());
  set.entities.resize(set.groups.size());
  set.facts.resize(set.groups.size());
  for (const auto& [group, tally] : std::views::zip(groups, tallies)) {
    set.entities[group] += tally.entities;
  }
  for (const auto& [group, count] : std::views::zip(groups, facts)) set.facts[group] += count;
}

Partial Counter::Finish() const {
  Partial partial;
  for (const auto& [asked, set] : std::views::zip(cuboid_.sets(), sets_)) {
    GroupTable& table = partial.tables.emplace_back();
    table.keys.resize(asked.keys_size());
    table.aggregates.resize(asked.aggregates_size());
    for (std::uint32_t group = 0; group < set.entities.size(); ++group) {
      if (set.entities[group] == 0 && !asked.keys().empty()) continue;
      ++table.rows;
      for (int key = 0; key < asked.keys_size(); ++key) {
        const Column& values = numberings_[asked.keys(key)].values();
        table.keys[key].push_back(values[set.groups.NumberOf(key, group)]);
      }
      for (auto [index, states] : std::views::zip(asked.aggregates(), table.aggregates)) {
        const bool is_of_facts =
            cuboid_.aggregates(static_cast<int>(index)).function() == pb::Aggregate::COUNT;
        states.column.push_back(is_of_facts ? set.facts[group] : set.entities[group]);
      }
    }
  }
  return partial;
}

std::size_t Counter::memory_bytes() const {
  std::size_t bytes = 0;
  for (const scan::ValueNumbering& numbering : numberings_) bytes += numbering.memory_bytes();
  for (const Set& set : sets_) bytes += set.groups.memory_bytes() + (16 * set.entities.size());
  return bytes;
}

}  // namespace shellcube::query::cells
