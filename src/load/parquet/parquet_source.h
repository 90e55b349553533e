// Reads Parquet pages straight into codes, with no Arrow arrays between.
#pragma once

#include "load/source.h"

namespace shellcube::load {

Result<std::unique_ptr<Source>> OpenParquet(const std::filesystem::path& path,
                                            const ReadOptions& options,
                                            const pb::TableSchema* schema);

}  // namespace shellcube::load
