// Reads the rows that a plan's sources have in one slice, and puts them in the order of entities.
//
// A run keeps its rows by fragment, so one entity's are scattered. Each Scan therefore reads many
// entities' rows at once, as they lie, and batches then pick theirs out.
#pragma once

#include <atomic>
#include <vector>

#include "query/relation/plan.h"
#include "query/relation/roster.h"

namespace shellcube::query::relation {

class Reader {
 public:
  // Finds the entities that can matter. All that it is given must outlive it.
  static Result<Reader> Open(const Plan& plan, const Sources& sources,
                             const std::atomic<bool>& cancelled, ScanStats& stats);

  // Reads the rows of the next entities, as many as are sure to fit `bytes`, and at least one. It
  // drops the last ones' rows, and returns false if there are no more.
  Result<bool> ReadMore(std::size_t bytes);

  [[nodiscard]] const Array<std::int64_t>& ids() const { return ids_; }  // Of those entities.
  // What a source step has for `count` of them, from `first` on.
  [[nodiscard]] std::size_t CountRows(std::size_t step, std::size_t first, std::size_t count) const;
  [[nodiscard]] Rows RowsOf(std::size_t step, std::size_t first, std::size_t count) const;

 private:
  struct Read {
    std::vector<Field> columns;
    Indexes order;   // The rows by entity. Unset if no column is read.
    Indexes starts;  // Each entity's first place in that, and then their number.
  };

  Reader(const Plan& plan, Roster roster, const std::atomic<bool>& cancelled, ScanStats& stats)
      : plan_(&plan), roster_(std::move(roster)), cancelled_(&cancelled), stats_(&stats) {}

  Status FindWanted();
  Result<Flags> EntitiesWithRows(std::size_t step);
  [[nodiscard]] std::vector<std::uint64_t> BytesOfEach() const;
  // `places` has each of the roster's entities' place among those being read, or kNoRow.
  Result<Read> Scan(const StepPlan& step, const Indexes& places);
  [[nodiscard]] Read List(std::size_t step, const Indexes& places) const;

  const Plan* plan_;
  Roster roster_;
  const std::atomic<bool>* cancelled_;
  ScanStats* stats_;
  std::vector<Flags> wanted_;  // For each step, the entities whose rows can reach the last.
  Indexes unread_;             // Those of the last step's that are still to be read.
  Array<std::int64_t> ids_;
  std::vector<Read> read_;  // For each step.
};

}  // namespace shellcube::query::relation
