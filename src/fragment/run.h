// Reads a run file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/cache.h"
#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/numbering.h"
#include "fragment/run_file.h"
#include "fragment/unpacked.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

class RowIndexes;

// Opening checks only the directory. All else is read from copies whose checksums were verified on
// those copies, so the file may be mapped. A mismatch is a code::kCorrupt error. Reading may throw
// as a WorkVector does.
// Thread-safety: any number of threads may use one at once.
class Run {
 public:
  // Runs that are scanned together should have the same codebook.
  static Result<std::shared_ptr<const Run>> Open(
      Bytes file, std::shared_ptr<Codebook> codebook = Codebook::OfProcess());
  ~Run();

  // A SCRUN001, which can only be decoded. A slice has none: see Retile.
  [[nodiscard]] bool is_old() const { return file_.is_old(); }
  [[nodiscard]] const pb::RunDirectory& directory() const { return file_.directory(); }
  [[nodiscard]] std::size_t rows() const { return file_.rows(); }
  [[nodiscard]] std::size_t bytes() const { return file_.body().size(); }
  [[nodiscard]] const std::shared_ptr<Codebook>& codebook() const { return codebook_; }

  // The one that has this column, or null.
  [[nodiscard]] const pb::RunDimension* DimensionOf(ColumnId column) const;
  [[nodiscard]] const pb::RunMeasure* MeasureOf(ColumnId column) const;
  // One of the directory's.
  [[nodiscard]] Result<Column> Unpack(const pb::PackedSection& packed) const {
    return file_.Unpack(packed);
  }
  // Empty in a table with no entity.
  [[nodiscard]] Result<RunEntities> Entities() const;

  // Only `some` rows, unless that is empty. If they ascend, it unpacks little else.
  // Unless `columns` is empty, it gives only the entities, and the measures and dimensions with
  // those.
  [[nodiscard]] Result<Facts> Decode(std::size_t threads = 1,
                                     std::span<const std::uint32_t> some = {},
                                     std::span<const ColumnId> columns = {}) const;
  // Its parts, each of which reads nothing else. They take the directory's entries.
  [[nodiscard]] Result<std::vector<std::int64_t>> DecodeEntities(
      std::span<const std::uint32_t> some = {}) const;
  [[nodiscard]] Result<DimensionFacts> DecodeDimension(
      const pb::RunDimension& dimension, std::span<const std::uint32_t> some = {}) const;
  [[nodiscard]] Result<MeasureFacts> DecodeMeasure(const pb::RunMeasure& measure,
                                                   std::span<const std::uint32_t> some = {}) const;

  // The rest is for scans, and requires that it isn't old.

  [[nodiscard]] std::span<const Fragment> fragments() const { return fragments_; }
  // Each gives nothing if the run has no such column. None reads any row.
  [[nodiscard]] Result<std::optional<LevelView>> Level(ColumnId column) const;
  [[nodiscard]] std::optional<MeasureView> Measure(ColumnId column) const;
  // Has what viewing these columns and the places will touch brought into the processor's cache.
  // Each view takes five misses in a row, and this overlaps those of different columns.
  void Foresee(std::span<const ColumnId> columns) const;
  // A byte for each row: its entity's place in its tile.
  [[nodiscard]] std::optional<ColumnView> Places() const;

  // The number of each row's entity. Requires: it has entities.
  [[nodiscard]] Result<std::vector<std::uint32_t>> DecodeNumbers(
      std::span<const std::uint32_t> ascending = {}) const;

  // Of a level's labels. It reads nothing, and gives nothing until the level has been viewed.
  struct LabelBounds {
    std::int64_t low = std::numeric_limits<std::int64_t>::max();
    std::int64_t high = std::numeric_limits<std::int64_t>::min();
    bool has_null = false;
  };
  [[nodiscard]] std::optional<LabelBounds> KnownBounds(ColumnId column) const;

  // About what a level's view holds, or 0 if it has no such level.
  [[nodiscard]] std::size_t LevelBytes(ColumnId column) const;
  // For a level that there is no room to view. Its labels are read again for each block.
  [[nodiscard]] Result<std::optional<MeasureView>> LevelAsMeasure(ColumnId column) const;

  // Null if it has too few rows for them.
  [[nodiscard]] RowIndexes* indexes() const { return indexes_.get(); }

  // Each appends the parts of the file that would be read, since the cache lacks them, and reads
  // nothing itself. The first is for a view of the column, and its rows in those fragments.
  // A level that is stored by entity is always listed whole. kEntityColumn stands for Places.
  void ListMissing(ColumnId column, std::span<const std::uint32_t> fragments,
                   std::vector<std::string_view>& ranges) const;
  // The same for Entities. If the run is old, it is all of it.
  void ListEntities(std::vector<std::string_view>& ranges) const;

  // Verifies every block, which maps its pages, and counts one use of each level that has been
  // used in `like`, unless that is null.
  [[nodiscard]] Status Warm(const Run* like) const;

 private:
  [[nodiscard]] bool NeedsAllRows(std::span<const std::uint32_t> some) const;
  struct HeldLevel;
  struct LevelSlots;
  struct PlainColumn;

  Run(RunFile file, std::shared_ptr<Codebook> codebook);
  Status ReadFragments();
  Status ReadColumns();
  [[nodiscard]] std::span<const Fragment> FragmentsOf(const pb::RunDimension& dimension) const;
  [[nodiscard]] Result<std::shared_ptr<const HeldLevel>> HoldLevel(LevelSlots& slots) const;

  const RunFile file_;
  const std::shared_ptr<Codebook> codebook_;
  const std::unique_ptr<RowIndexes> indexes_;
  std::vector<Fragment> fragments_;
  Fragment of_entities_;  // It has a row for each number in the run's tiles.
  mutable std::vector<LevelSlots> level_slots_;
  absl::flat_hash_map<ColumnId, LevelSlots*> levels_;
  absl::flat_hash_map<ColumnId, int> measures_;
  std::vector<PlainColumn> plain_;  // The measures, and then the places.
};

}  // namespace shellcube::fragment
