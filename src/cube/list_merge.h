// Merges lists of one cuboid's cells, a range of codes at a time. Beside the packed lists it holds
// only a block of each, and the cells of a few ranges.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "cube/cell_list.h"
#include "cube/size_limits.h"

namespace shellcube::cube {

class ListMerge {
 public:
  // It keeps those of `states` that every list has, and a sum only with its count. Requires: there
  // is a list, they outlive it, and kRowCount is the first state.
  static Result<ListMerge> Of(std::span<const CellList> lists, std::span<const StateId> states);

  // The result's. It is given up if any list is.
  [[nodiscard]] const ListHeader& header() const { return header_; }

  // Calls `take` with each cell once, in order, until it fails. Each call has some tens of
  // thousands, if they fit the memory. There is at least one. Requires: it isn't given up.
  Status Run(BuildMemory memory, absl::FunctionRef<Status(const CodedCells&)> take) const;

  [[nodiscard]] query::GroupTable TableOf(const CodedCells& cells) const;

 private:
  class Cursor;
  struct Input {
    const CellList* list = nullptr;
    std::vector<std::size_t> places;  // Of the result's states, among its own.
    // For each axis, and each value of its field: the field in a merged code.
    std::vector<WorkVector<std::uint64_t>> fields;

    void Recode(std::span<std::uint64_t> codes) const;
  };

  Status JoinAxes();

  ListHeader header_;
  std::vector<Input> inputs_;
};

// One list with their cells. It is given up once it passes a limit of cube/size_limits.h.
// Requires: there is one, and all are of one cuboid.
Result<Piece> MergeLists(std::span<const Bytes> lists, BuildMemory memory);

}  // namespace shellcube::cube
