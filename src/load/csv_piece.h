// Parses some whole rows of a CSV file.
#pragma once

#include <arrow/buffer.h>

#include <future>
#include <memory>
#include <vector>

#include "load/csv_dialect.h"
#include "load/source.h"

namespace shellcube::load {

using Text = std::shared_ptr<arrow::Buffer>;

// Only parsing tells how many rows a piece has, so a later piece learns its place by waiting.
struct Extent {
  std::uint64_t rows = 0;
  std::uint64_t lines = 0;
};
using Extents = std::vector<std::shared_future<Extent>>;

// `extents` has those of the header and the earlier pieces, and gains this one's. The piece refers
// to the first three arguments.
std::unique_ptr<Piece> MakeCsvPiece(const Source& source, const CsvDialect& dialect,
                                    const ReadOptions& options, Text text, std::uint64_t file_bytes,
                                    Extents& extents);

}  // namespace shellcube::load
