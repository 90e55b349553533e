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

// A bit for each row of a run, set if the row is no fact. It has whole words, and ends in zeros.
using RemovedRows = std::shared_ptr<const std::vector<fragment::Word>>;

// An entity has the same number in all the runs, so a tile is the same entities in each.
// Opening checks that, so keep it for as long as the runs stay the same.
// Thread-safety: any number of threads may scan one at once.
class Slice {
 public:
  struct Part {
    std::shared_ptr<const fragment::Run> run;  // Null if the rows were computed.
    RemovedRows removed;                       // Null if it has none.
    std::span<const fragment::Fragment> fragments;
    std::optional<fragment::ColumnView> computed_places;

    // As Run::Places. A view keeps what the cache held when it was made, so none is kept here.
    [[nodiscard]] std::optional<fragment::ColumnView> Places() const {
      return run ? run->Places() : computed_places;
    }
    // Two parts with the same owner here have the same facts.
    [[nodiscard]] std::weak_ptr<const void> identity() const {
      return removed ? std::weak_ptr<const void>(removed) : run;
    }
  };

  using Runs = std::vector<std::shared_ptr<const fragment::Run>>;
  // Gives a file a place outside the heap.
  using Spill = std::function<Result<Bytes>(std::string)>;

  // Replaces each run that is old, or whose numbers don't agree with the others', by a copy from
  // fragment::Retile. That takes about as long as loading it, and changes the order of its rows.
  static Status Align(Runs& runs, const Spill& spill = {});

  // The runs are oldest first, and so are the parts. It aligns them, unless that has been done.
  // Versions of a slice that share a `cell_store` keep up its cells.
  // `removed` is empty, or has one for each run, which may be null. The slice then has neither
  // those rows nor the entities that have no others. Requires: it is of runs that were aligned.
  static Result<std::shared_ptr<const Slice>> Open(
      Runs runs, SliceId id = SliceId{1}, std::shared_ptr<cells::Store> cell_store = nullptr,
      std::span<const RemovedRows> removed = {});

  // Rows that steps have computed, as one fragment of measures whose ids begin at kFirstUserColumn.
  // The rows go by entity. `starts` has the first of each, and then how many there are.
  static std::unique_ptr<const Slice> OfComputed(SliceId id, Column entities,
                                                 WorkVector<std::uint32_t> starts,
                                                 std::vector<fragment::MeasureView> measures);

  // Of computed rows. It gives nothing if they have no such column.
  [[nodiscard]] std::optional<fragment::MeasureView> Computed(ColumnId column) const;

  [[nodiscard]] SliceId id() const { return id_; }
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  // The id of each entity, by its number. Marks and purges can leave a number unused: it has no
  // facts, and a NULL id.
  [[nodiscard]] const Column& entities() const { return entities_; }
  // A bit for each number that is in use, in whole tiles.
  [[nodiscard]] std::span<const fragment::Word> used_numbers() const { return used_numbers_; }
  [[nodiscard]] std::size_t tiles() const {
    return used_numbers_.size() * 64 / fragment::kTileEntities;
  }
  // The numbers in use, in the order of their ids. Computed rows have none.
  [[nodiscard]] std::span<const std::uint32_t> numbers_by_id() const { return numbers_by_id_; }
  // What its numbering of the entities takes.
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] cells::Store& cell_store() const { return *cell_store_; }

 private:
  // Lists those of a part's entities that have a fact in it.
  Status AddEntities(const Part& part, const fragment::RunEntities& listed);

  SliceId id_{};
  std::size_t rows_ = 0;
  std::vector<Part> parts_;
  Column entities_;
  WorkVector<fragment::Word> used_numbers_;
  WorkVector<std::uint32_t> numbers_by_id_;
  std::shared_ptr<cells::Store> cell_store_;
  std::vector<fragment::MeasureView> computed_;
  WorkVector<std::uint32_t> computed_tile_ends_;
  fragment::Fragment computed_fragment_;
};

}  // namespace shellcube::query
