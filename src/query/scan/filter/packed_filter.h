// Applies a condition on one column of one run to the fragments that the cache lacks, without
// unpacking them.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>

#include "fragment/plane_match.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Each Apply clears the bits of the rows that fail. It returns false, with nothing done, if the
// block should be read unpacked. Requires: the block is one strip, and the condition never changes.
class PackedFilter {
 public:
  using MatchCodes = absl::FunctionRef<void(const ArrayWords&, Word*)>;

  bool Apply(const fragment::LevelView& level, MatchCodes match, const Block& block, Word* masks);
  bool Apply(const fragment::MeasureView& measure, std::span<const ElementRange> ranges,
             bool invert, const Block& block, Word* masks);

 private:
  void Narrow(const fragment::ColumnView& view, const Block& block, Word* masks) const;

  std::unique_ptr<fragment::NumberSet> numbers_;
};

}  // namespace shellcube::query::scan
