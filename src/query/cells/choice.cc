#include "query/cells/choice.h"

#include <algorithm>
#include <bit>

#include "query/scan/filter/value_filter.h"
#include "query/scan/scratch.h"

namespace shellcube::query::cells {
namespace {

using fragment::TestBit;
using fragment::WordsFor;
using Tests = std::vector<const Question::Test*>;

// Each is looked for in every cell.
constexpr std::size_t kMostStretches = 8;

// Whether each of the packed labels is in the set. Bits past the last are arbitrary.
WorkVector<Word> MarkLabels(const fragment::PackedInts& packed, const scan::ValueFilter& labels) {
  WorkVector<Word> members(WordsFor(packed.count) + 2);
  constexpr std::size_t kStep = 2048;
  for (std::size_t first = 0; first < packed.count; first += kStep) {
    const scan::ScratchFrame frame;
    const std::size_t count = std::min(kStep, packed.count - first);
    auto* values = scan::Take<std::int64_t>(count);
    packed.Unpack(first, count, values);
    Word* matches = &members[first / 64];
    labels.Mark({values, count}, matches);
    if (const Value null = packed.packing.null_value) {
      std::array<Word, kStep / 64> nulls{};
      scan::MarkWithin(values, count, {.low = *null, .high = *null}, nulls.data());
      for (std::size_t w = 0; w < WordsFor(count); ++w) {
        matches[w] = labels.has_null() ? matches[w] | nulls[w] : matches[w] & ~nulls[w];
      }
    }
  }
  return members;
}

// Applies the tests on the axis's levels, and takes them out of `tests`. Gives no words if there
// are none, and otherwise a bit for each member and at least one clear bit after them.
WorkVector<Word> PassingMembers(const Axis& axis, Tests& tests) {
  WorkVector<Word> passing;
  std::erase_if(tests, [&](const Question::Test* test) {
    const fragment::PackedInts* labels = axis.LabelsOf(test->column);
    if (labels == nullptr) return false;
    const std::size_t words = WordsFor(axis.members);
    if (passing.empty()) {
      passing.assign(words, ~Word{0});
      passing.back() >>= -axis.members % 64;
      passing.resize(words + fragment::kWriteAhead);
    }
    fragment::Intersect(passing.data(), MarkLabels(*labels, *test->set).data(), test->is_negated,
                        words, passing.data());
    std::fill(passing.begin() + static_cast<std::ptrdiff_t>(words), passing.end(), 0);
    return true;
  });
  return passing;
}

// Calls use(begin, end) for each stretch of set bits. Requires: the last bit is clear.
template <class Use>
void ForEachStretch(std::span<const Word> bits, Use use) {
  std::size_t begin = 0;
  Word before = 0;
  for (std::size_t w = 0; w < bits.size(); before = bits[w++] >> 63) {
    for (Word edges = bits[w] ^ (bits[w] << 1 | before); edges != 0; edges &= edges - 1) {
      const std::size_t at = (64 * w) + std::countr_zero(edges);
      TestBit(bits.data(), at) ? void(begin = at) : use(begin, at);
    }
  }
}

WorkVector<std::uint32_t> PassingCells(const Cells& cells, Tests& tests) {
  WorkVector<std::uint32_t> passing;
  const auto add = [&](std::size_t begin, std::size_t end) {
    passing.resize(passing.size() + end - begin);
    std::iota(passing.end() - static_cast<std::ptrdiff_t>(end - begin), passing.end(), begin);
  };
  const auto first = cells.axes.empty() ? WorkVector<Word>() : PassingMembers(cells.axes[0], tests);
  if (first.empty()) add(0, cells.size());
  ForEachStretch(first, [&](std::size_t begin, std::size_t end) {
    add(cells.first_cells[begin], cells.first_cells[end]);
  });
  for (const Axis& axis : cells.axes) {
    const WorkVector<Word> members = PassingMembers(axis, tests);
    if (members.empty()) continue;
    std::size_t count = 0;
    for (const std::uint32_t cell : passing) {
      passing[count] = cell;
      count += TestBit(members.data(), axis.of_cells[cell]) ? 1 : 0;
    }
    passing.resize(count);
  }
  return passing;
}

}  // namespace

std::optional<Choice> Choose(const Cells& cells, std::span<const Question::Test> tests) {
  Tests left;
  for (const Question::Test& test : tests) left.push_back(&test);
  const WorkVector<std::uint32_t> passing = PassingCells(cells, left);
  const WorkVector<Word> members = PassingMembers(cells.detail, left);
  std::vector<std::pair<std::size_t, std::size_t>> stretches;
  ForEachStretch(members, [&](auto begin, auto end) { stretches.emplace_back(begin, end); });
  if (stretches.size() > kMostStretches) return std::nullopt;

  Choice choice;
  choice.pieces.reserve(passing.size());
  const Number* details = cells.details.data();
  for (const std::uint32_t cell : passing) {
    const std::uint32_t first = cells.cells[cell].first_entry;
    const std::uint32_t last = cells.cells[cell + 1].first_entry;
    if (members.empty()) {
      choice.pieces.push_back({.cell = cell, .begin = first, .end = last});
      choice.facts += cells.cells[cell].facts;
    }
    const auto place_of = [&](std::size_t member) -> std::uint32_t {
      if (member <= details[first]) return first;
      if (member > details[last - 1]) return last;
      return std::lower_bound(details + first, details + last, member) - details;
    };
    for (const auto& [low, high] : stretches) {
      const std::uint32_t begin = place_of(low);
      const std::uint32_t end = place_of(high);
      if (begin == end) continue;
      choice.pieces.emplace_back(cell, begin, end, end - begin == last - first);
      choice.facts += end - begin;
    }
  }
  return choice;
}

void AddEntities(const Cells& cells, const Choice::Piece& piece, Word* set) {
  if (ReadsBitmap(cells, piece)) {
    fragment::Unite(cells.BitmapOf(cells.cells[piece.cell]), cells.words(), set);
    return;
  }
  SetEach(std::span(cells.entries).first(piece.end).subspan(piece.begin), set);
}

}  // namespace shellcube::query::cells
