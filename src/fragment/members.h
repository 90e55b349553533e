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

// Numbers some rows' members from 0, again and again, at a cost that follows the rows.
class Renumberer {
 public:
  explicit Renumberer(const DimensionFacts& dimension);

  // `used` becomes the old number of each member that remains.
  void Renumber(std::span<std::uint32_t> members, std::vector<std::uint32_t>& used);

 private:
  std::vector<std::uint8_t> seen_;  // All 0 between calls.
  std::vector<std::uint32_t> listed_;
  std::vector<std::uint32_t> numbers_;
};

// The given rows, with only the members that they use.
DimensionFacts TakeRows(const DimensionFacts& dimension, std::span<const std::uint32_t> rows);

// Renumbers the members, if any is unused.
void DropUnusedMembers(DimensionFacts& dimension);

// Gives equal paths one number.
class PathSet {
 public:
  static constexpr std::size_t kMaxLevels = 63;

  explicit PathSet(std::size_t levels);

  // The number of each of `count` paths, valid until the next call. `levels[l]` has their labels at
  // level l, or is null if those are all NULL.
  std::span<const std::uint32_t> Add(std::span<const Column* const> levels, std::size_t count);
  std::span<const std::uint32_t> Add(std::span<const Column> levels);

  // The number of each path, or size() if it has none. Thread-safety: any, while none Adds.
  [[nodiscard]] std::vector<std::uint32_t> Find(std::span<const Column> levels) const;

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::vector<Column> Paths() const;

 private:
  void MakeKeys(std::span<const Column* const> levels, std::size_t count,
                std::vector<std::uint64_t>& keys) const;
  template <std::size_t kWidth>
  void NumberAll();
  [[nodiscard]] std::size_t SlotOf(const std::uint64_t* key, std::size_t width) const;
  void Reserve(std::size_t paths);

  // A key is a word with a bit for each NULL level, and then the labels.
  const std::size_t width_;
  std::vector<std::uint64_t> keys_;
  std::size_t size_ = 0;
  std::vector<std::uint32_t> slots_;  // Number plus one, or 0.
  int shift_ = 0;

  std::vector<std::uint64_t> new_keys_;
  std::vector<std::uint32_t> numbers_;
};

}  // namespace shellcube::fragment
