// What a cuboid costs to store and to build, and what a table may spend on them all.
#pragma once

#include <cstddef>

#include "cube/cell_model.h"
#include "cube/groups.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

struct Cost {
  double bytes = 0;      // Of one copy.
  double build_ns = 0;   // Of CPU time for each fact, whether of the table or of a batch.
  double people_ns = 0;  // The part of that which a night spends on the whole table again.

  Cost operator+(Cost more) const {
    return {bytes + more.bytes, build_ns + more.build_ns, people_ns + more.people_ns};
  }
  Cost operator-(Cost less) const {
    return {bytes - less.bytes, build_ns - less.build_ns, people_ns - less.people_ns};
  }
};

// It grows with the table. `threads` are those of all the nodes.
Cost BudgetOf(const pb::Table& table, std::size_t threads);

// Estimates for a cuboid with these levels, whatever its states.
class CuboidCost {
 public:
  // `nodes` share the build of that many `facts`.
  CuboidCost(const CellModel& model, const Combination& levels, double facts, std::size_t nodes);

  [[nodiscard]] double cells() const { return cells_; }
  // Whether one core can merge it and read it in good time.
  [[nodiscard]] bool IsFeasible() const;

  // With that many states, which take that many bytes in each cell.
  [[nodiscard]] Cost With(std::size_t states, double state_bytes) const;
  // The part of its `build_ns` that goes to cells, and mostly falls on its fragment's builders.
  [[nodiscard]] double MergeNs(double state_bytes) const;

 private:
  double facts_;
  double nodes_;
  double dimensions_;
  double key_bytes_;
  double cells_ = 0;
  double cells_on_a_node_ = 0;
  double merged_cells_ = 0;  // The most that one core takes in.
};

}  // namespace shellcube::cube
