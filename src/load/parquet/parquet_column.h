// Decodes part of one Parquet column chunk.
#pragma once

#include <parquet/column_reader.h>

#include <cstdint>
#include <memory>

#include "load/cells.h"

namespace shellcube::load {

// Throws parquet::ParquetException if the pages are damaged. `repeats` is as in Piece::Read.
// Requires: the column is not nested.
Cells ReadParquetColumn(const parquet::ColumnDescriptor& column,
                        std::unique_ptr<parquet::PageReader> pages, std::int64_t first_row,
                        std::size_t rows, bool repeats);

}  // namespace shellcube::load
