// Applies a question's tests to cells.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "query/cells/cells.h"
#include "query/cells/question.h"

namespace shellcube::query::cells {

// The facts that pass the tests on the cells' own levels.
struct Choice {
  struct Piece {
    std::uint32_t cell = 0;
    std::uint32_t begin = 0;  // Its entries.
    std::uint32_t end = 0;
    bool is_whole = true;
  };

  std::vector<Piece> pieces;
  std::size_t facts = 0;
};

// Gives nothing if the details that pass are too scattered.
std::optional<Choice> Choose(const Cells& cells, std::span<const Question::Test> tests);

// Adds the piece's entities to a set of cells.words() words.
void AddEntities(const Cells& cells, const Choice::Piece& piece, Word* set);

[[nodiscard]] inline bool ReadsBitmap(const Cells& cells, const Choice::Piece& piece) {
  return piece.is_whole && cells.cells[piece.cell].bitmap != Cells::kNoBitmap;
}

}  // namespace shellcube::query::cells
