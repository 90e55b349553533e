// Numbers things from 0 in the order that they are first seen. Groups are numbered this way, so
// their states stay dense however sparse their keys are.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"
#include "query/merge/code_table.h"
#include "query/scan/kernels.h"

namespace shellcube::query::scan {

// Writes each index's entry in `known`, having `learn` give the entries that are missing.
template <class Learn>
void Translate(std::span<std::uint32_t> known, Indexes indexes, std::span<std::uint32_t> out,
               Learn learn) {
  std::uint32_t* table = known.data();
  std::uint32_t* at = out.data();
  const std::size_t n = out.size();
  for (std::size_t done = 0; done < n;) {
    const auto quickly = LookUpInRegisters(known, indexes.From(done), n - done, at + done);
    done += quickly.value_or(0);
    const std::size_t end = quickly ? std::min(n, done + 64) : n;
    if (indexes.low != at) JoinIndexes(indexes.From(done), end - done, at + done);
#pragma GCC unroll 4
    for (; done < end; ++done) {
      std::uint32_t& entry = table[at[done]];
      if (entry == kUnnumbered) [[unlikely]] {
        entry = learn(at[done]);
      }
      at[done] = entry;
    }
  }
}

// The same, in place.
template <class Learn>
void Translate(std::span<std::uint32_t> known, std::span<std::uint32_t> indexes, Learn learn) {
  Translate(known, {.low = indexes.data()}, indexes, learn);
}

class ValueNumbering {
 public:
  std::uint32_t Number(Value value);
  void NumberAll(const Column& values, std::uint32_t* out);

  [[nodiscard]] const Column& values() const { return values_; }
  [[nodiscard]] std::size_t memory_bytes() const {
    return (9 * values_.size()) + (4 * small_.size()) + others_.memory_bytes();
  }

 private:
  static constexpr std::size_t kWindowValues = 1 << 17;

  std::uint32_t Add(Value value);
  // Requires: `value` is NULL or within the window.
  std::uint32_t& SlotOf(Value value);
  void NumberLarge(const Column& values, std::uint32_t* out);

  Column values_;
  // Small values that aren't negative, as labels and dates are, need no hashing. NULL comes first.
  std::vector<std::uint32_t> small_;
  CodeTable others_;
};

// Uses a table with a cell for every possible pair while that is small, and its rows repay clearing
// it. Otherwise it hashes.
class PairNumbering {
 public:
  struct Side {
    const std::uint32_t* numbers;
    std::size_t distinct;  // More than any of them, and no less than last time.
  };

  void NumberAll(Side left, Side right, std::size_t n, std::uint32_t* out);

  [[nodiscard]] bool hashes() const { return hashes_; }
  [[nodiscard]] std::size_t size() const { return lefts_.size(); }
  [[nodiscard]] std::span<const std::uint32_t> lefts() const { return lefts_; }
  [[nodiscard]] std::span<const std::uint32_t> rights() const { return rights_; }
  [[nodiscard]] std::size_t memory_bytes() const {
    return 4 * cells_.size() + 8 * size() + hashed_.memory_bytes();
  }

 private:
  void Fit(std::size_t lefts, std::size_t rights);
  std::uint32_t Add(std::uint32_t left, std::uint32_t right);

  std::vector<std::uint32_t> lefts_;
  std::vector<std::uint32_t> rights_;
  std::size_t stride_ = 0;
  std::vector<std::uint32_t> cells_;
  std::size_t rows_ = 0;
  bool hashes_ = false;
  CodeTable hashed_;
};

}  // namespace shellcube::query::scan
