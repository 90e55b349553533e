// Checks one piece's values against the table, and turns them into facts.
#pragma once

#include <cstddef>
#include <vector>

#include "load/facts_reader.h"

namespace shellcube::load {

// For each column id, the column's position in the source.
using ColumnPositions = std::vector<std::size_t>;

Result<ColumnPositions> MatchColumns(const pb::TableSchema& schema, const Source& source);

struct Converted {
  fragment::Facts facts;
  std::size_t skipped_rows = 0;  // Of withdrawn entities.
};

struct Share {
  std::size_t threads = 1;
  // Each turn starts at another dimension, so that pieces don't queue to number one column's
  // labels.
  std::size_t turn = 0;
};

// Opens the piece. Work for each row is done on codes; text is touched once for each distinct
// value.
Result<Converted> ConvertPiece(const pb::TableSchema& schema, const Source& source,
                               const ColumnPositions& positions, Piece& piece,
                               const ReadRules& rules, LabelBook& labels, Notes& notes,
                               Share share = {});

}  // namespace shellcube::load
