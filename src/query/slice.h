// The runs of one slice, ready to be scanned together.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "base/work_vector.h"
#include "fragment/run.h"

namespace shellcube::query {

namespace cells {
class Store;
}  // namespace cells

// A bit for each row of a run, set if the row is no fact. It has whole words, and ends in zeros.
using RemovedRows = std::shared_ptr<const std::vector<fragment::Word>>;

// Opening numbers the entities across the runs, so keep it for as long as the runs stay the same.
// Thread-safety: any number of threads may scan one at once.
class Slice {
 public:
  struct Part {
    std::shared_ptr<const fragment::Run> run;  // Null if the rows were computed.
    RemovedRows removed;                       // Null if it has none.
    fragment::RankedBits segment_starts;       // Has no words in a table with no entity.
    // The number of each segment's entity, in halves, padded to a multiple of 64. Few slices need
    // the high halves, and the others have none.
    WorkVector<std::uint16_t> low_halves;
    WorkVector<std::uint16_t> high_halves;

    [[nodiscard]] std::uint32_t EntityOf(std::size_t segment) const {
      return low_halves[segment] | (high_halves.empty() ? 0U : high_halves[segment] << 16U);
    }
    // Two parts with the same owner here have the same facts.
    [[nodiscard]] std::weak_ptr<const void> identity() const {
      return removed ? std::weak_ptr<const void>(removed) : run;
    }
  };

  // The runs are oldest first. Versions of a slice that share a `cell_store` keep up its cells.
  // `removed` is empty, or has one for each run, which may be null. The slice then has neither
  // those rows nor the entities that have no others, whose segments get any number.
  static Result<std::shared_ptr<const Slice>> Open(
      std::vector<std::shared_ptr<const fragment::Run>> runs, SliceId id = SliceId{1},
      std::shared_ptr<cells::Store> cell_store = nullptr,
      std::span<const RemovedRows> removed = {});

  // Rows that steps have computed, as one fragment of measures whose ids begin at kFirstUserColumn.
  // `starts` is as entity_starts. Requires: each entity has a row, and they are at most 2^16.
  static std::unique_ptr<const Slice> OfComputed(SliceId id, Column entities,
                                                 WorkVector<std::uint32_t> starts,
                                                 std::vector<fragment::MeasureView> measures);

  [[nodiscard]] std::span<const std::uint32_t> FragmentEnds(const Part& part) const {
    return part.run ? part.run->fragment_ends() : entity_starts().last(1);
  }
  // Of computed rows. It gives nothing if they have no such column.
  [[nodiscard]] std::optional<fragment::MeasureView> Computed(ColumnId column) const;

  [[nodiscard]] SliceId id() const { return id_; }
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  // The id of each entity, by its number.
  [[nodiscard]] const Column& entities() const { return entities_; }
  // How many rows the entities before each have, and then how many all have.
  [[nodiscard]] std::span<const std::uint32_t> entity_starts() const { return entity_starts_; }
  // What its numbering of the entities takes.
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] cells::Store& cell_store() const { return *cell_store_; }

 private:
  SliceId id_{};
  std::size_t rows_ = 0;
  std::vector<Part> parts_;
  Column entities_;
  WorkVector<std::uint32_t> entity_starts_{0};
  std::shared_ptr<cells::Store> cell_store_;
  std::vector<fragment::MeasureView> computed_;
  std::optional<fragment::RankedCopy> computed_starts_;
};

}  // namespace shellcube::query
