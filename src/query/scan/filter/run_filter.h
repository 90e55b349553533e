// A condition as one run answers it: from its zones, from an index, once for each
// entity, or row by row.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "query/scan/filter/condition.h"
#include "query/scan/filter/packed_filter.h"

namespace shellcube::query::scan {

class RunFilter {
 public:
  // Both must outlive this.
  RunFilter(const Condition& condition, Source& source, std::size_t part);

  // Finds rows by the run's indexes where that is quicker than reading those that `whole`, of which
  // this is a part, leaves undecided. Returns whether it used any.
  bool UseIndexes(Source& source, std::size_t part, const RunFilter& whole);

  [[nodiscard]] Verdict On(std::size_t fragment) const { return verdicts_[fragment]; }
  // What must all hold, in the order in which to apply it.
  [[nodiscard]] std::span<const RunFilter> Conjuncts() const;

  // Requires: the block is one strip of this run, and `mask` has room for 64 more words.
  Status Apply(const Block& block, Word* mask) const;

 private:
  enum class Test : std::uint8_t {
    kAll,
    kAny,
    kNot,
    kCodes,
    kRanges,
    kValues,
    kEntities,
    kFormula,
    kBitmap
  };

  void BindParts(Source& source, std::size_t part);
  void OrderParts();
  bool UseIndex(Source& source, std::size_t part, const RunFilter& whole);
  void BindColumn(Source& source, std::size_t part);
  void BindLevel(Source& source, std::size_t part, const fragment::LevelView& level);
  void BindMeasure(const fragment::MeasureView& measure);
  void BindEntities(WorkVector<Word> passing, std::size_t entities);
  void JoinEntities(std::size_t entities);
  [[nodiscard]] double Rank() const;

  Status ClearMatches(const Block& block, Word* mask) const;
  void ApplyValues(const Block& block, Word* mask) const;
  void ApplyEntities(const Block& block, Word* mask) const;
  Status ApplyFormula(const Block& block, Word* mask) const;

  const Condition* condition_;
  Test test_ = Test::kFormula;
  absl::InlinedVector<Verdict, 32> verdicts_;  // For each fragment.
  // Guesses of the bytes that it reads of a row, and of the share of the rows that pass.
  double cost_ = 0;
  double share_ = 0.5;
  bool is_clustered_ = false;  // Neighbouring rows mostly pass or fail together.
  bool can_fail_ = false;

  std::vector<RunFilter> parts_;
  SliceColumn* column_ = nullptr;
  mutable PackedFilter packed_;
  std::shared_ptr<const CodeSet> codes_;
  absl::InlinedVector<ElementRange, 2> ranges_;
  bool is_inverted_ = false;              // Rows pass that are outside the ranges, or the bitmap.
  WorkVector<Word> entities_;             // Whether each of whole tiles passes.
  WorkVector<Word> bitmap_;               // Of rows, as an index numbers them.
  std::vector<std::size_t> first_words_;  // In that, of each fragment.
};

}  // namespace shellcube::query::scan
