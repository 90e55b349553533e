// Reads a run file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/ranked_bits.h"
#include "fragment/row_lists.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

// One level of a dimension. All of its codes are prefixes of `planes.bits` bits.
struct LevelView {
  int dimension = 0;  // Its place in the run.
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
};

// Opening checks only the directory. Each section's checksum is verified on its first use, and a
// mismatch is a code::kCorrupt error. Views live as long as the run, and the RankedBits of a level
// or a measure only as long as its view. Thread-safety: any number of threads may use one at once.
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
  [[nodiscard]] Result<std::optional<SegmentsView>> Segments() const;

  // One of the directory's, from a copy that is verified as it stands, so the file may be mapped.
  [[nodiscard]] Result<Column> Unpack(const pb::PackedSection& packed) const;

  // A dimension's lists by whole code, or null. They are made once the nanoseconds that callers
  // hoped to save add up to what making them takes. They omit a code that has no bits in the
  // planes.
  [[nodiscard]] std::shared_ptr<const RowLists> Lists(int dimension, std::size_t saving_ns) const;

  // Does now what first uses would: verifies every section, which maps its pages, and indexes the
  // levels that have been used in `like`, unless that is null.
  [[nodiscard]] Status Warm(const Run* like) const;

  // Only `some` rows, unless that is empty. It then holds just one whole dimension for each thread.
  [[nodiscard]] Result<Facts> Decode(std::size_t threads = 1,
                                     std::span<const std::uint32_t> some = {}) const;

 private:
  struct SectionState {
    std::atomic<bool> verified = false;
    std::atomic<const RankedCopy*> kept = nullptr;

    ~SectionState() { delete kept.load(); }
  };
  struct LevelPlace {
    int dimension = 0;
    int level = 0;
  };
  // Working a view out from the directory misses the cache a dozen times, so it is kept.
  struct KnownLevel {
    LevelPlace place;
    std::atomic<const LevelView*> view = nullptr;

    KnownLevel() = default;
    KnownLevel(KnownLevel&& other) noexcept : place(other.place), view(other.view.exchange({})) {}
    KnownLevel& operator=(KnownLevel&&) = delete;
    ~KnownLevel() { delete view.load(); }
  };

  Run() = default;
  Status ReadDirectory();
  Status CheckSize(std::uint32_t section, std::size_t bytes) const;
  Status Verify(std::uint32_t section, std::string_view bytes) const;
  Result<const char*> Section(std::uint32_t section, std::size_t bytes) const;
  Result<const Word*> Words(std::uint32_t section, std::size_t count) const;
  Result<PackedInts> Packed(const pb::PackedSection& packed) const;
  // Without `own`, the run keeps its copy whether or not there is room.
  Result<RankedBits> Ranked(std::uint32_t section, std::size_t bits, std::optional<std::size_t> set,
                            OwnCopies* own = nullptr) const;
  Result<LevelView> LevelAt(LevelPlace place) const;
  Result<std::shared_ptr<const RowLists>> MakeLists(int dimension) const;

  Bytes file_;
  pb::RunDirectory directory_;
  mutable absl::flat_hash_map<ColumnId, KnownLevel> levels_;
  mutable std::vector<SectionState> sections_;
  mutable std::vector<KeptLists> lists_;
};

}  // namespace shellcube::fragment
