// Numbers things from 0 in the order that they are first seen. Groups are numbered this way, so
// their states stay dense however sparse their keys are.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/work_vector.h"
#include "fragment/fetch_queue.h"
#include "proto/cuboid.pb.h"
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
    fragment::WhileFetching(end - done, [table, some = at + done, &learn](std::size_t i) {
      std::uint32_t entry = table[some[i]];
      if (entry == kUnnumbered) [[unlikely]] {
        entry = table[some[i]] = learn(some[i]);
      }
      some[i] = entry;
    });
    done = end;
  }
}

// The same, in place.
template <class Learn>
void Translate(std::span<std::uint32_t> known, std::span<std::uint32_t> indexes, Learn learn) {
  Translate(known, {.low = indexes.data()}, indexes, learn);
}

class ValueNumbering {
 public:
  ValueNumbering() = default;
  // For a key that only tells groups apart along with others, so that a number need have no rows.
  static ValueNumbering OfDigits() {
    ValueNumbering numbering;
    numbering.may_be_needless_ = true;
    return numbering;
  }
  // Its numbers are that key's digits, and values() has only those that it lists.
  explicit ValueNumbering(const pb::Screen::Key& key);

  std::uint32_t Number(Value value);
  void NumberAll(const Column& values, std::uint32_t* out);

  [[nodiscard]] bool may_be_needless() const { return may_be_needless_; }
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
  WorkVector<std::uint32_t> small_;
  CodeTable others_;
  bool may_be_needless_ = false;
  std::uint32_t spare_ = 0;  // Unless 0, new values share this many numbers.
};

}  // namespace shellcube::query::scan
