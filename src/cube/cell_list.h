// Some cells of one learned cuboid, as they travel between nodes. A list is never stored.
//
// Every node has a piece of nearly every cell, so these outweigh the facts. A cell's keys are one
// *code*, with the rank of its member of each dimension. Cells ascend by that, so their codes take
// a few bits each, and any number of lists can be merged a little at a time: see cube/list_merge.h.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string_view>
#include <vector>

#include "cube/file.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// The members of a dimension that a list has, ascending, with NULL first.
struct Axis {
  // The rows' distinct members. It gives each row's rank among them.
  static Axis Of(std::span<const Column> levels, WorkVector<std::uint32_t>& ranks);

  [[nodiscard]] std::size_t members() const { return levels[0].size(); }
  // Of its field in a code. The first axis has the highest.
  [[nodiscard]] int bits() const;

  std::vector<Column> levels;  // At least one.
};

struct ListHeader {
  [[nodiscard]] int code_bits() const;

  std::uint32_t cuboid = 0;
  bool is_given_up = false;  // Then it has nothing else, and no other list's cells may be used.
  std::int64_t facts = 0;    // That its cells count. Negative if they take facts away.
  std::uint64_t most_cells = std::numeric_limits<std::uint64_t>::max();  // See MostCells.
  std::vector<StateId> states;                                           // kRowCount is first.
  std::vector<Axis> axes;  // Their levels are the cuboid's, in its order.
};

inline constexpr int kMostCodeBits = 63;

struct CodedCells {
  // Sorts the codes, of so many bits, from the `first` on, and notes their rows.
  void SortFrom(std::size_t first, int bits);

  WorkVector<std::uint64_t> codes;
  WorkVector<std::uint32_t> rows;  // For each code, its place in the states.
  std::vector<query::States> states;
};

class ListWriter {
 public:
  explicit ListWriter(const ListHeader& header);

  // Requires: they are sorted, follow those before, and have the header's states.
  void Add(const CodedCells& cells);

  [[nodiscard]] std::uint64_t bytes() const { return out_.size(); }
  [[nodiscard]] std::uint64_t cells() const { return piece_.cells; }
  Piece Finish() &&;

 private:
  std::vector<StateId> states_;
  Packer out_;
  Piece piece_;
};

// It gives the cuboid up if the cells are too many, or their members too many for a code.
// Requires: `cells` has the cuboid's levels and those states, of which kRowCount is first.
Piece ListCells(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                std::span<const StateId> states, std::int64_t facts, query::GroupTable cells);
Piece GivenUpList(std::uint32_t cuboid);

// Any input is safe. Damage is code::kCorrupt. Requires: the bytes don't change while it lives.
class CellList {
 public:
  struct Block {
    std::uint64_t first_code = 0;
    std::size_t cells = 0;
    std::string_view bytes;
  };
  // One state of a block's cells.
  struct Inputs {
    WorkVector<std::uint32_t> cells;  // Those that have had any, unless it is a count.
    query::States states;             // Of those.
  };
  struct Cells {
    WorkVector<std::uint64_t> codes;
    std::vector<Inputs> states;
  };

  // Whether they begin as a list does, and not as a cube file.
  [[nodiscard]] static bool Begins(std::string_view bytes);
  // Reads only the list's first bytes. It is 0 unless they are a list's.
  [[nodiscard]] static std::uint32_t CuboidOf(std::string_view bytes);
  static Result<CellList> Open(Bytes bytes);

  [[nodiscard]] const ListHeader& header() const { return header_; }
  [[nodiscard]] std::span<const Block> blocks() const { return blocks_; }
  // It reuses the memory that `cells` has.
  Status Read(const Block& block, Cells& cells) const;

 private:
  Bytes bytes_;
  ListHeader header_;
  std::vector<Block> blocks_;
};

}  // namespace shellcube::cube
