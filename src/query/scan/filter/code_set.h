// The codes of a level whose labels are in a set.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/work_vector.h"
#include "fragment/unpacked.h"
#include "query/scan/filter/value_filter.h"
#include "query/scan/word_kernels.h"

namespace shellcube::query::scan {

// Which rows of a fragment pass. In this order, AND is the least and OR the greatest.
enum class Verdict : std::uint8_t { kNone, kSome, kAll };

// Immutable.
class CodeSet {
 public:
  CodeSet(const fragment::LevelView& level, const ValueFilter& labels);

  // Whether it has all of that level's codes, as it does in other runs until their codebook grows.
  [[nodiscard]] bool Serves(const fragment::LevelView& level) const {
    return level.codebook != nullptr && level.codebook->id() == codebook_ &&
           level.labels.size <= size_;
  }
  // Of the codes.
  [[nodiscard]] double share() const { return share_; }
  // Unless they are many, the codes that pass or, if it is inverted, those that fail.
  [[nodiscard]] std::span<const std::uint32_t> few() const { return few_; }
  [[nodiscard]] bool is_inverted() const { return is_inverted_; }
  // About what Match takes for a word of elements so wide, with the wait for memory.
  [[nodiscard]] double WordNs(std::size_t width) const;

  // For rows that have only these codes. It may give kSome without looking at them all.
  [[nodiscard]] Verdict On(std::span<const std::uint32_t> codes) const;
  // Clears the bits of the rows that don't pass.
  void Match(const ArrayWords& array, Word* masks) const;

 private:
  // Returns false if looking each label up would be slower than testing them all.
  bool FindEach(const fragment::LevelCodebook& codebook, const pb::ValueSet& set);
  void TestAll(const fragment::Labels& labels, const ValueFilter& set);
  void Summarize();

  fragment::CodebookId codebook_;
  std::uint32_t size_;
  double share_ = 0;
  bool is_inverted_ = false;  // The rest is then of the codes that fail.
  WorkVector<Word> bits_;
  WorkVector<std::uint32_t> few_;
  absl::InlinedVector<std::uint32_t, 8> pages_;
  std::optional<std::array<Word, 8>> screens_;
  absl::InlinedVector<ElementRange, 4> ranges_;  // Empty if they are many.
};

}  // namespace shellcube::query::scan
