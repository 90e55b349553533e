// Reads a run file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/unpacked.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

// Opening checks only the directory. All else is read from copies whose checksums were verified on
// those copies, so the file may be mapped. A mismatch is a code::kCorrupt error. Making a view may
// throw as a WorkVector does.
// Thread-safety: any number of threads may use one at once.
class Run {
 public:
  // Runs that are scanned together need the same codebook.
  static Result<std::shared_ptr<const Run>> Open(
      Bytes file, std::shared_ptr<Codebook> codebook = Codebook::OfProcess());

  [[nodiscard]] const pb::RunDirectory& directory() const;
  [[nodiscard]] std::size_t rows() const;
  [[nodiscard]] std::span<const Fragment> fragments() const;

  // Each gives nothing if the run has no such column. None reads any row.
  [[nodiscard]] Result<std::optional<LevelView>> Level(ColumnId column) const;
  [[nodiscard]] std::optional<MeasureView> Measure(ColumnId column) const;
  // A byte for each row: its entity's place in its tile.
  [[nodiscard]] std::optional<ColumnView> Places() const;
  // The one that has this column, or null.
  [[nodiscard]] const pb::RunDimension* DimensionOf(ColumnId column) const;
  [[nodiscard]] const pb::RunMeasure* MeasureOf(ColumnId column) const;

  // Only `some` rows, unless that is empty. It then holds just one whole dimension for each thread.
  [[nodiscard]] Result<Facts> Decode(std::size_t threads = 1,
                                     std::span<const std::uint32_t> some = {}) const;
};

}  // namespace shellcube::fragment
