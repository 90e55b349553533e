// Reads a run file.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/checked_copy.h"
#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/ranked_bits.h"
#include "fragment/row_lists.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

// The checked copies that a view points into. None of its parts may outlive them.
using OwnCopies = absl::InlinedVector<std::shared_ptr<const void>, 3>;

// One level of a dimension. All of its codes are prefixes of `planes.bits` bits.
struct LevelView {
  int dimension = 0;  // Its place in the run.
  int depth = 0;      // Its place in the dimension.
  pb::RunDimension::Storage storage{};
  RankedBits stored;  // The rows that have a code in the planes, unless every row does.
  Planes planes;
  std::uint32_t common_code = 0;
  RankedBits starts;  // The codes at which members begin.
  PackedInts labels;  // Of those members.
  PackedInts zones;
  std::uint32_t finer_bits = 0;  // That the levels below add to a code.
  OwnCopies copies;

  [[nodiscard]] Value LabelOf(std::uint32_t code) const {
    return labels.Nullable(starts.OwnerOf(code));
  }
  // The whole codes that begin with these.
  [[nodiscard]] CodeRange Whole(CodeRange codes) const {
    return {.low = codes.low << finer_bits, .high = ((codes.high + 1) << finer_bits) - 1};
  }
  [[nodiscard]] CodeRange Prefixes(CodeRange whole) const {
    return {.low = whole.low >> finer_bits, .high = whole.high >> finer_bits};
  }
  // Bounds the codes of one fragment.
  [[nodiscard]] CodeRange ZoneOf(std::size_t fragment) const {
    return Prefixes({.low = static_cast<std::uint32_t>(zones[2 * fragment]),
                     .high = static_cast<std::uint32_t>(zones[2 * fragment + 1])});
  }
};

// The code of each of a run's rows, with kWriteAhead spare ones after them.
std::vector<std::uint32_t> DecodeCodes(const LevelView& level, std::size_t rows);

struct MeasureView {
  RankedBits present;  // Has no words if no row is NULL.
  PackedInts values;
  bool skips_nulls = false;  // Otherwise a NULL row has a value too, which means nothing.
  double divisor = 0;  // If not 0, a value is a double's multiple of this rather than its encoding.
  OwnCopies copies;
};

// A segment is the rows of one entity in one fragment.
struct SegmentsView {
  RankedBits starts;
  PackedInts entities;  // Of each segment, as a position in `ids`.
  PackedInts ids;       // Ascending.
  OwnCopies copies;
};

// Opening checks only the directory. Views are of copies of sections, whose checksums were verified
// on those copies, so the file may be mapped. A mismatch is a code::kCorrupt error. A view mustn't
// outlive the run, and making one may throw as a WorkVector does.
// Thread-safety: any number of threads may use one at once.
class Run {
 public:
  // Requires: `file` is 8-byte aligned.
  static Result<std::shared_ptr<const Run>> Open(Bytes file);

  [[nodiscard]] const pb::RunDirectory& directory() const { return directory_; }
  [[nodiscard]] std::size_t rows() const { return fragment_ends().back(); }
  [[nodiscard]] std::span<const std::uint32_t> fragment_ends() const {
    return directory_.fragment_ends();
  }

  // Each gives nothing if the run has no such column.
  [[nodiscard]] Result<std::optional<LevelView>> Level(ColumnId column) const;
  [[nodiscard]] Result<std::optional<MeasureView>> Measure(ColumnId column) const;
  // A level in two steps. The first gives its members and zones, and nothing of each row.
  [[nodiscard]] Result<std::optional<LevelView>> Members(ColumnId column) const;
  [[nodiscard]] Status AddRows(LevelView& view) const;
  // Its `starts` live as long as the run.
  [[nodiscard]] Result<std::optional<SegmentsView>> Segments() const;
  // The one that has this column, or null. These read no section.
  [[nodiscard]] const pb::RunDimension* DimensionOf(ColumnId column) const;
  [[nodiscard]] const pb::RunMeasure* MeasureOf(ColumnId column) const;

  // One of the directory's.
  [[nodiscard]] Result<Column> Unpack(const pb::PackedSection& packed) const;

  // A dimension's lists by whole code, or null. They are made once the nanoseconds that callers
  // hoped to save add up to what making them takes. They omit a code that has no bits in the
  // planes.
  [[nodiscard]] std::shared_ptr<const RowLists> Lists(int dimension, std::size_t saving_ns) const;

  // Verifies every section, which maps its pages, and counts one use of each level that has been
  // used in `like`, unless that is null.
  [[nodiscard]] Status Warm(const Run* like) const;

  // Only `some` rows, unless that is empty. It then holds just one whole dimension for each thread.
  // Unless `columns` is empty, it gives only the entities, and the measures and dimensions with
  // those.
  [[nodiscard]] Result<Facts> Decode(std::size_t threads = 1,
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
};

}  // namespace shellcube::fragment
