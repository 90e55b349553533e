// Numbers things from 0 in the order that they are first seen. Groups are numbered this way, so
// their states stay dense however sparse their keys are.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/code_table.h"
#include "query/scan/kernels.h"

namespace shellcube::query::scan {

using LearnEntry = absl::FunctionRef<std::uint32_t(std::uint32_t index)>;

// Writes each index's entry in `known`, having `learn` give the entries that are missing.
void Translate(std::span<std::uint32_t> known, Indexes indexes, std::span<std::uint32_t> out,
               LearnEntry learn);

// The same, in place.
inline void Translate(std::span<std::uint32_t> known, std::span<std::uint32_t> indexes,
                      LearnEntry learn) {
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
  // The same for a value that has no number yet. It is hashed only if Number is called later.
  std::uint32_t NumberNew(Value value);
  void NumberAll(const Column& values, std::uint32_t* out);

  [[nodiscard]] bool may_be_needless() const { return may_be_needless_; }
  [[nodiscard]] const Column& values() const { return values_; }
  [[nodiscard]] std::size_t memory_bytes() const {
    return (9 * values_.size()) + (4 * small_.size()) + others_.memory_bytes();
  }

 private:
  static constexpr std::size_t kWindowValues = 1 << 17;

  std::uint32_t Add(Value value);
  void IndexAll();
  // Requires: `value` is NULL or within the window.
  std::uint32_t& SlotOf(Value value);
  void NumberLarge(const Column& values, std::uint32_t* out);

  Column values_;
  // Small values that aren't negative, as labels and dates are, need no hashing. NULL comes first.
  WorkVector<std::uint32_t> small_;
  CodeTable others_;
  std::size_t unindexed_ = 0;  // The last values, which are in neither.
  bool may_be_needless_ = false;
  std::uint32_t spare_ = 0;  // Unless 0, new values share this many numbers.
};

}  // namespace shellcube::query::scan
