// Columns that are in the names of a file's folders, as in year=2026/part-0.parquet. Spark, DuckDB
// and pyarrow leave them out of the file itself.
#pragma once

#include <memory>
#include <vector>

#include "load/source.h"

namespace shellcube::load {

bool MayBePartitioned(const std::filesystem::path& file);

// `file`, with each such column that it lacks and, if there is a `schema`, that the table has.
// One that the file has too gets a FolderClaim. With `missing_null`, the others that it lacks are
// added too, as if from folders of NULLs.
std::unique_ptr<Source> WithPartitionColumns(std::unique_ptr<Source> file,
                                             const ReadOptions& options,
                                             const pb::TableSchema* schema);

// For each of the cells' entries, whether it is another value than the folder's.
std::vector<bool> Contradictions(const FolderClaim& claim, const Cells& cells, const CellType& type,
                                 const pb::ColumnSchema& column);

}  // namespace shellcube::load
