#include "query/cells/tallier.h"

#include <algorithm>

#include "query/scan/kernels.h"

namespace shellcube::query::cells {
namespace {

using fragment::kWriteAhead;

// Clearing and counting a word of a bitmap costs about as much as following this many entries.
constexpr double kEntriesAWord = 0.5;
// Clearing and packing a byte for each entity repays itself with so many entries for each word.
constexpr std::size_t kEntriesAWordOfFlags = 4;
// Intersecting and counting this many words costs as much as looking up one entity's group.
constexpr std::size_t kWordsAnEntity = 4;
// Making the groups' bitmaps costs what looking up every entity does.
constexpr std::size_t kLeastUnionsForBitmaps = 4;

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
  std::size_t listed = 0;
  for (const Choice::Piece& piece : pieces) {
    entries += ReadsBitmap(cells_, piece) ? words_ : piece.end - piece.begin;
    listed += ReadsBitmap(cells_, piece) ? 0 : piece.end - piece.begin;
  }
  if (static_cast<double>(entries) < kEntriesAWord * static_cast<double>(words_)) {
    return CountFound(ListFew(pieces), tallies);
  }
  if (listed >= kEntriesAWordOfFlags * words_) {
    UniteByFlags(pieces);
  } else {
    std::fill_n(united_.data(), words_, 0);
    for (const Choice::Piece& piece : pieces) AddEntities(cells_, piece, united_.data());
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

// A byte is only stored, where a bit's word must first be read.
void Tallier::UniteByFlags(std::span<const Choice::Piece> pieces) {
  flags_.resize(64 * united_.size());
  std::uint8_t* flags = flags_.data();
  std::fill_n(flags, 64 * words_, 0);
  const Number* entries = cells_.entries.data();
  for (const Choice::Piece& piece : pieces) {
    if (ReadsBitmap(cells_, piece)) continue;
    // The cells that a map puts in one group lie far apart.
    const Choice::Piece& next = &piece == &pieces.back() ? piece : (&piece)[1];
    for (std::size_t i = next.begin; i < next.end; i += 64 / sizeof(Number))
      __builtin_prefetch(entries + i);
#pragma GCC unroll 4
    for (std::size_t i = piece.begin, end = piece.end; i < end; ++i) flags[entries[i]] = 1;
  }
  scan::FlagsToBits(flags, 64 * words_, united_.data());
  for (const Choice::Piece& piece : pieces) {
    if (ReadsBitmap(cells_, piece)) AddEntities(cells_, piece, united_.data());
  }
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
