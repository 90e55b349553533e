// Renumbers the members of a dimension.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"
#include "fragment/facts.h"

namespace shellcube::fragment {

// `out` becomes the given rows of `column`.
void TakeRows(const Column& column, std::span<const std::uint32_t> rows, Column& out);

// Takes rows of one dimension again and again, at a cost that follows the rows taken.
class MemberTaker {
 public:
  explicit MemberTaker(const DimensionFacts& source);

  // `out` becomes the given rows, with only the members that they use.
  void Take(std::span<const std::uint32_t> rows, DimensionFacts& out);

 private:
  const DimensionFacts& source_;
  std::vector<std::uint32_t> number_after_;  // One more than a member's new number, or 0.
  std::vector<std::uint32_t> used_;
};

// Gives equal paths one number.
class PathSet {
 public:
  explicit PathSet(std::size_t levels) : paths_(levels) {}

  // Appends the numbers of `source`'s rows to `members`. `levels[l]` is the source's column for
  // level l, or null if it has none.
  void Add(const DimensionFacts& source, std::span<const Column* const> levels,
           std::vector<std::uint32_t>& members);
  std::uint32_t AddAllNull();

  std::vector<Column> Finish() && { return std::move(paths_); }

 private:
  std::uint32_t Find(std::span<const Column* const> levels, std::size_t member);
  void Grow();

  std::vector<Column> paths_;
  std::vector<std::uint64_t> hashes_;
  std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(64);  // Number plus one, or 0.
};

}  // namespace shellcube::fragment
