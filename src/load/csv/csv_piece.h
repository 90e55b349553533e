// Parses one block of a CSV file.
#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "load/csv/csv_dialect.h"
#include "load/csv/text_stream.h"
#include "load/source.h"

namespace shellcube::load {

// Blocks are cut with no regard to rows, so a piece learns the rest by waiting for earlier ones.
struct EarlierPieces {
  struct Extent {
    std::uint64_t rows = 0;
    std::uint64_t lines = 0;
  };

  // As if the header were a piece.
  explicit EarlierPieces(std::uint64_t header_lines);

  std::vector<std::shared_future<Extent>> extents;
  std::shared_future<std::string> unfinished_row;  // Of the last of them.
};

struct CsvBlock {
  TextStream::Pending text;
  std::uint64_t file_bytes = 0;
  bool is_first = false;
  bool is_last = false;
};

// The piece has the rows that end in `block`, and joins `earlier`. It refers to the first three
// arguments.
std::unique_ptr<Piece> MakeCsvPiece(const Source& source, const CsvDialect& dialect,
                                    const ReadOptions& options, CsvBlock block,
                                    EarlierPieces& earlier);

}  // namespace shellcube::load
