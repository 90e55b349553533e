// The runs of one slice, ready to be scanned together.
#pragma once

#include <cstdint>
#include <functional>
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

// An entity has the same number in all the runs, so a tile is the same entities in each.
// Opening checks that, so keep it for as long as the runs stay the same.
// Thread-safety: any number of threads may scan one at once.
class Slice {
 public:
  struct Part {
    std::shared_ptr<const fragment::Run> run;  // Null if the rows were computed.
    std::span<const fragment::Fragment> fragments;
    std::optional<fragment::ColumnView> places;  // As Run::Places. Absent with no entity.
  };

  // Gives a file that opening has made a place outside the heap.
  using Spill = std::function<Result<Bytes>(std::string)>;

  // The runs are oldest first, and so are the parts. One that is old, or whose numbers don't agree
  // with the others', is replaced by a copy from fragment::Retile, which takes as long as loading
  // it. Versions of a slice that share a `cell_store` keep up its cells.
  static Result<std::shared_ptr<const Slice>> Open(
      std::vector<std::shared_ptr<const fragment::Run>> runs, SliceId id = SliceId{1},
      std::shared_ptr<cells::Store> cell_store = nullptr, const Spill& spill = {});

  // Rows that steps have computed, as one fragment of measures whose ids begin at kFirstUserColumn.
  // `starts` is as entity_starts, and the rows go by entity.
  static std::unique_ptr<const Slice> OfComputed(SliceId id, Column entities,
                                                 WorkVector<std::uint32_t> starts,
                                                 std::vector<fragment::MeasureView> measures);

  // Of computed rows. It gives nothing if they have no such column.
  [[nodiscard]] std::optional<fragment::MeasureView> Computed(ColumnId column) const;

  [[nodiscard]] SliceId id() const { return id_; }
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  // The id of each entity, by its number. A purge can leave a number unused: it has no rows, and a
  // NULL id.
  [[nodiscard]] const Column& entities() const { return entities_; }
  // A bit for each number that is in use, in whole tiles.
  [[nodiscard]] std::span<const fragment::Word> used_numbers() const { return used_numbers_; }
  [[nodiscard]] std::size_t tiles() const {
    return used_numbers_.size() * 64 / fragment::kTileEntities;
  }
  // The numbers in use, in the order of their ids. Computed rows have none.
  [[nodiscard]] std::span<const std::uint32_t> numbers_by_id() const { return numbers_by_id_; }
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
  WorkVector<fragment::Word> used_numbers_;
  WorkVector<std::uint32_t> numbers_by_id_;
  WorkVector<std::uint32_t> entity_starts_{0};
  std::shared_ptr<cells::Store> cell_store_;
  std::vector<fragment::MeasureView> computed_;
  WorkVector<std::uint32_t> computed_tile_ends_;
  fragment::Fragment computed_fragment_;
};

}  // namespace shellcube::query
