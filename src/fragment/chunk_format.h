// What the writer and the reader of staged facts share. A chunk doesn't outlive its node's process.
//
// Numbers are varints, and a string is its length and its bytes. A packed array is 2 * width +
// has_null, a zigzag base, the zigzag value that stands for NULL if there is one, and a string of
// the values as in a run. A chunk is:
//
// - kMagic.
// - The checksum of its common paths or 0, its rows, and its Shape.
// - If there is an entity, a string of the entities, packed.
// - A string for each dimension, with its rows' ranks (rank_code.cc) or else a list: its count of
//   levels and their column ids; its count of members; packed labels for each level; a string with
//   a bit for each row; and the members of the rows whose bit is set, packed. The other rows have
//   the last member.
// - A string for each measure: its column id; its kind; a string with a bit for each row that isn't
//   NULL, empty if none is; and those rows' values, packed.
// - The XXH3 checksum of all that.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/numbers.h"

namespace shellcube::fragment::chunks {

using Shape =
    std::array<std::size_t, 3>;  // Of a chunk: its entities (0 or 1), dimensions and measures.

inline constexpr std::string_view kMagic = "SCFACT04";
inline constexpr std::size_t kChecksumBytes = 8;
inline constexpr std::size_t kMaxRows = 1 << 24;
inline constexpr std::size_t kMaxColumns = 1 << 12;
// A dimension's first byte is its count of levels, or else this and the form of its ranks.
inline constexpr std::uint32_t kRanked = PathSet::kMaxLevels + 1;
// A measure's kind is 0 for integers, or one of these. The second has the decimals added.
inline constexpr std::uint32_t kDoubles = 1;
inline constexpr std::uint32_t kDecimals = 2;

// For a number that few are.
void ForEachEqual(std::span<const std::uint32_t> numbers, std::uint32_t wanted, const auto& visit) {
  constexpr std::size_t kWordBits = 64;
  for (std::size_t first = 0; first < numbers.size(); first += kWordBits) {
    const std::size_t count = std::min(kWordBits, numbers.size() - first);
    std::array<Word, 2> different{};
    MarkDifferent(numbers.subspan(first, count), wanted, different.data());
    for (Word left = ~different[0] & (~Word{0} >> (kWordBits - count)); left != 0;
         left &= left - 1) {
      visit(first + std::countr_zero(left));
    }
  }
}

// Gives `take` each column of DecodeFacts(parts) in turn, as facts with only that column.
// Requires: there is a part.
Status ForEachColumn(std::span<const std::string_view> parts,
                     const std::function<void(const Facts&)>& take);

}  // namespace shellcube::fragment::chunks
