// Numbers the hashes of MixedRadix from 0. Nearly every row takes one load and no branch.
//
// A hash's top bits choose its slot, which holds the other bits and its number. A hash whose slot
// is taken flags that slot, and goes in a second table. Common groups come first, so they keep
// theirs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "query/code_table.h"

namespace shellcube::query::scan {

// Arrays have room for whole words of 64 rows, and at most MixedRadix::kMostRows.
class KeyTable {
 public:
  explicit KeyTable(std::size_t expected = 0) { Resize(expected); }

  // Gives a new hash the next number.
  void Add(std::uint64_t hash);

  // Writes each hash's number, adding those that are new. Lists their rows in `fresh`, and returns
  // how many there were.
  std::size_t NumberAll(std::span<const std::uint64_t> hashes, std::uint32_t* out,
                        std::uint16_t* fresh);
  // Writes each hash's number or, if it has none, size() plus its top `bucket_bits`.
  // Requires: 1 <= bucket_bits <= 31. Thread-safety: any number of threads at once.
  void FindAll(std::span<const std::uint64_t> hashes, int bucket_bits, std::uint32_t* out) const;

  [[nodiscard]] std::size_t size() const { return hashes_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const {
    return (8 * (slots_.size() + hashes_.size())) + displaced_.memory_bytes();
  }

 private:
  [[nodiscard]] std::uint64_t flag() const { return std::uint64_t{1} << (bits_ - 1); }
  [[nodiscard]] std::uint32_t Find(std::uint64_t hash) const;
  void Resize(std::size_t expected);
  void Place(std::uint32_t number);

  int bits_ = 0;
  WorkVector<std::uint64_t> slots_;  // The hash << bits_, the flag, and the number plus one.
  CodeTable displaced_;
  WorkVector<std::uint64_t> hashes_;  // By number.
};

}  // namespace shellcube::query::scan
