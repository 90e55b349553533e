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
  // Unless `columns` is empty, it gives only the entities, and the measures and dimensions with
  // those.
  [[nodiscard]] Result<Facts> Decode(std::size_t threads = 1,
<<<<<<< HEAD
                                     std::span<const std::uint32_t> some = {}) const;
=======
                                     std::span<const std::uint32_t> some = {},
                                     std::span<const ColumnId> columns = {}) const;

 private:
  // A view that has no copies of its own, so that its readers need share only this.
  struct HeldLevel {
    LevelView view;
    OwnCopies copies;
  };
  template <class T>
  using Shared = Result<std::shared_ptr<const T>>;

  // The cache's places. With all of a level in them, a scan never touches the directory.
  struct LevelSlots {
    std::size_t member_bytes = 0;
    cache::Slot<HeldLevel> members;
    cache::Slot<char> planes;  // With those of the levels above.
  };
  struct DimensionSlots {
    std::vector<LevelSlots> levels;
    cache::Slot<RankedCopy> uncommon;
    cache::Slot<RowLists, cache::Kind::kRowLists> lists;
  };
  struct MeasureSlots {
    CheckedCopy values;
    cache::Slot<RankedCopy> present;
  };
  struct LevelPlace {
    int dimension = 0;
    int level = 0;
  };

  Run() = default;
  Status ReadDirectory();
  Status CheckSize(std::uint32_t section, std::size_t bytes) const;
  [[nodiscard]] std::string_view Stored(std::uint32_t section) const;
  Status Verify(std::uint32_t section, std::string_view bytes) const;
  // Requires: the sections' sizes have been checked, and each begins where the one before ends.
  Shared<char> Copy(std::span<const std::uint32_t> sections, CheckedCopy* place = nullptr) const;
  Result<PackedInts> Packed(const pb::PackedSection& packed, OwnCopies& own,
                            CheckedCopy* place = nullptr) const;
  Shared<RankedCopy> CopyRanked(std::uint32_t section, std::size_t bits,
                                std::optional<std::size_t> set) const;
  Shared<char> CopyPlanes(LevelPlace place) const;
  Shared<HeldLevel> CopyMembers(LevelPlace place) const;
  // A bit for each row, from the slot or else from `copy`.
  Result<RankedBits> RowBits(cache::Slot<RankedCopy>& slot, OwnCopies& own,
                             absl::FunctionRef<Shared<RankedCopy>()> copy) const;
  // The run keeps these whether or not there is room.
  Result<RankedBits> SegmentStarts(std::size_t segments) const;
  Result<LevelView> MembersAt(LevelPlace place) const;
  Shared<RowLists> MakeLists(int dimension) const;

  Bytes file_;
  pb::RunDirectory directory_;
  absl::flat_hash_map<ColumnId, LevelPlace> levels_;
  absl::flat_hash_map<ColumnId, int> measures_;
  mutable std::vector<DimensionSlots> dimension_slots_;
  mutable std::vector<MeasureSlots> measure_slots_;
  mutable CheckedCopy ids_;
  mutable CheckedCopy segment_entities_;
  mutable std::atomic<std::shared_ptr<const RankedCopy>> segment_starts_;
  mutable std::atomic<bool> are_segments_sound_ = false;
>>>>>>> trunk
};

}  // namespace shellcube::fragment
