#include "query/cells/tallier.h"

#include <algorithm>

namespace shellcube::query::cells {
namespace {

using fragment::kWriteAhead;

// Clearing and counting a word of a bitmap costs about as much as following this many entries.
constexpr double kEntriesAWord = 0.5;
// Intersecting and counting this many words costs as much as looking up one entity's group.
constexpr std::size_t kWordsAnEntity = 4;
// Making the groups' bitmaps costs what looking up every entity does.
constexpr std::size_t kLeastUnionsForBitmaps = 4;
constexpr std::size_t kPiecesAhead = 3;

// The cells that a map puts in one group lie far apart. The processor follows a long one by itself.
void Prefetch(const Cells& cells, const Choice::Piece& piece) {
  constexpr std::uint32_t kLine = 64 / sizeof(Number);
  for (std::uint32_t at = piece.begin; at < std::min(piece.end, piece.begin + (8 * kLine));
       at += kLine)
    __builtin_prefetch(&cells.entries[at]);
}

}  // namespace

Tallier::Tallier(const Cells& cells, std::span<const Word> passing,
                 std::span<const std::uint32_t> groups, std::size_t group_count, std::size_t unions)
    : cells_(cells),
      words_(cells.words()),
      passing_(passing),
      groups_(groups),
      group_count_(group_count),
      unions_(unions),
      united_(words_ + kWriteAhead) {}

void Tallier::Count(std::span<const Choice::Piece> pieces, WorkVector<Tally>& tallies) {
  if (pieces.size() == 1 && pieces[0].is_whole && passing_.empty() && groups_.empty()) {
    tallies.push_back({.entities = cells_.cells[pieces[0].cell].entities});
    return;
  }
  std::size_t entries = 0;
  for (const Choice::Piece& piece : pieces) {
    entries += ReadsBitmap(cells_, piece) ? words_ : piece.end - piece.begin;
  }
  if (static_cast<double>(entries) < kEntriesAWord * static_cast<double>(words_)) {
    return CountFound(ListFew(pieces), tallies);
  }
  std::fill_n(united_.data(), words_, 0);
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    if (i + kPiecesAhead < pieces.size()) Prefetch(cells_, pieces[i + kPiecesAhead]);
    AddEntities(cells_, pieces[i], united_.data());
  }
  if (!passing_.empty()) {
    fragment::Intersect(united_.data(), passing_.data(), false, words_, united_.data());
  }
  const std::size_t count = fragment::CountBits(united_.data(), words_);
  if (!groups_.empty() && count != 0) {
    if (unions_ >= kLeastUnionsForBitmaps && group_count_ * words_ < kWordsAnEntity * count) {
      return CountByBitmaps(tallies);
    }
    found_.resize(cells_.entities + kWriteAhead);
    fragment::Positions(united_.data(), words_, count, found_.data());
  }
  CountFound(count, tallies);
}

std::size_t Tallier::ListFew(std::span<const Choice::Piece> pieces) {
  if (is_new_.empty()) {
    is_new_.assign(cells_.entities, 1);
    for (std::size_t entity = 0; !passing_.empty() && entity < cells_.entities; ++entity) {
      is_new_[entity] = fragment::TestBit(passing_.data(), entity) ? 1 : 0;
    }
    found_.resize(cells_.entities + kWriteAhead);
  }
  std::uint8_t* is_new = is_new_.data();
  Number* found = found_.data();
  const Number* entries = cells_.entries.data();
  std::size_t count = 0;
  for (const Choice::Piece& piece : pieces) {
    for (std::size_t i = piece.begin, end = piece.end; i < end; ++i) {
      const Number entity = found[count] = entries[i];
      count += std::exchange(is_new[entity], 0);
    }
  }
  for (std::size_t i = 0; i < count; ++i) is_new[found[i]] = 1;
  return count;
}

void Tallier::CountFound(std::size_t count, WorkVector<Tally>& tallies) {
  if (count == 0) return;
  if (groups_.empty()) return tallies.push_back({.entities = static_cast<std::uint32_t>(count)});
  counts_.resize(group_count_);
  counted_.resize(group_count_ + 1);
  std::uint32_t* counts = counts_.data();
  std::uint32_t* counted = counted_.data();
  std::size_t groups = 0;
  for (const Number entity : std::span(found_).first(count)) {
    const std::uint32_t group = counted[groups] = groups_[entity];
    groups += counts[group]++ == 0 ? 1 : 0;
  }
  for (const std::uint32_t group : std::span(counted, groups)) {
    tallies.emplace_back(group, std::exchange(counts[group], 0));
  }
}

void Tallier::CountByBitmaps(WorkVector<Tally>& tallies) {
  if (group_bitmaps_.empty()) {
    both_.resize(united_.size());
    group_bitmaps_.resize((group_count_ * words_) + kWriteAhead);
    for (std::size_t entity = 0; entity < groups_.size(); ++entity) {
      fragment::SetBit(&group_bitmaps_[groups_[entity] * words_], entity);
    }
  }
  for (std::uint32_t group = 0; group < group_count_; ++group) {
    fragment::Intersect(united_.data(), &group_bitmaps_[group * words_], false, words_,
                        both_.data());
    const std::uint32_t count = fragment::CountBits(both_.data(), words_);
    if (count != 0) tallies.emplace_back(group, count);
  }
}

}  // namespace shellcube::query::cells
