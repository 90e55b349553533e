// Reads the rows that a plan's sources have in one slice, and puts them in the order of entities.
//
// A run keeps its rows by fragment and date, so one entity's are scattered. Each Scan therefore
// reads many entities' rows at once, as they lie, and batches then pick theirs out.
#pragma once

#include <atomic>
#include <vector>

#include "query/relation/held_rows.h"
#include "query/relation/plan.h"
#include "query/relation/roster.h"

namespace shellcube::query::relation {

class Reader {
 public:
  // Finds the entities that can matter. All that it is given must outlive it. It will read as many
  // of them at a time as should fit `bytes`.
  static Result<Reader> Open(const Plan& plan, const Sources& sources, std::size_t bytes,
                             const std::atomic<bool>& cancelled, ScanStats& stats);

  // Drops the last entities' rows, and reads the next ones'. Returns false if there are no more.
  Result<bool> ReadMore();

  [[nodiscard]] const Array<std::int64_t>& ids() const { return ids_; }  // Of those entities.
  // What a source step has for `count` of them, from `first` on.
  [[nodiscard]] std::size_t CountRows(std::size_t step, std::size_t first, std::size_t count) const;
  [[nodiscard]] Rows RowsOf(std::size_t step, std::size_t first, std::size_t count) const;

 private:
  struct Known {
    Flags wanted;               // The entities whose rows can reach the last step.
    std::size_t most_rows = 0;  // Of a Scan.
    bool is_counted = false;    // Those have passed its filter, if it has one.
    HeldRows held;
  };

  Reader(const Plan& plan, Roster roster, const std::atomic<bool>& cancelled, ScanStats& stats)
      : plan_(&plan), roster_(std::move(roster)), cancelled_(&cancelled), stats_(&stats) {}

  Status FindWanted();
  Result<Flags> EntitiesWithRows(const StepPlan& step, Known& known);
  // `places` has each of the roster's entities' place among those being read, or kNoRow.
  Result<HeldRows> Scan(const StepPlan& step, const Indexes& places, std::size_t room);
  [[nodiscard]] HeldRows List(const StepPlan& step, const Indexes& places) const;

  const Plan* plan_;
  Roster roster_;
  const std::atomic<bool>* cancelled_;
  ScanStats* stats_;
  std::vector<Known> known_;  // For each step.
  Indexes unread_;            // The last step's wanted entities that are still to be read.
  std::size_t at_a_time_ = 0;
  Array<std::int64_t> ids_;
};

}  // namespace shellcube::query::relation
