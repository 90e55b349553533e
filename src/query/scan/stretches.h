// Bounds what a run's columns take. Where its measures together would take too much of a
// statement's memory, it holds their values for only a stretch of rows at a time. Where its levels
// would, it defers some: see RunColumn.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "query/scan/source.h"

namespace shellcube::query::scan {

// Each stretch is cut from checked copies of whole sections, which are made one after another.
class Stretches {
 public:
  explicit Stretches(Source& source) : source_(source) {}

  // Call it before the source describes any column. Only levels among `only_keys` may be deferred.
  void Plan(std::span<const ColumnId> ids, std::span<const ColumnId> only_keys);

  // Call it before a block is read. Requires: blocks come in order.
  Status Cover(const Block& block);

 private:
  void PlanMeasures(std::span<const ColumnId> ids);
  Status Load(std::size_t first_word);

  Source& source_;
  std::vector<ColumnId> measures_;  // Empty if they are held whole.
  std::size_t words_ = 0;           // Of rows, in each stretch.
  std::size_t end_word_ = 0;        // Of the present one.
};

}  // namespace shellcube::query::scan
