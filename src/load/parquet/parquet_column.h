// Decodes part of one Parquet column chunk.
#pragma once

#include <parquet/column_page.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "load/cells.h"

namespace shellcube::load {

// The pages that hold some consecutive rows.
struct ColumnPages {
  std::vector<std::shared_ptr<parquet::Page>> pages;  // After the dictionary, if they use it.
  std::int64_t skip = 0;                              // Rows of the first that come before those.
};

bool UsesDictionary(const parquet::DataPage& page);

// Throws parquet::ParquetException if the pages are damaged. `repeats` is as in Piece::Read.
// Requires: the column is not nested.
Cells ReadParquetColumn(const parquet::ColumnDescriptor& column, const ColumnPages& pages,
                        std::size_t rows, bool repeats);

}  // namespace shellcube::load
