// Reads CSV: one thread at a time cuts the text at row boundaries, and any thread parses a piece.
#pragma once

#include <arrow/util/type_fwd.h>

#include "load/source.h"

namespace shellcube::load {

Result<std::unique_ptr<Source>> OpenCsv(const std::filesystem::path& path,
                                        arrow::Compression::type compression,
                                        const ReadOptions& options, const pb::TableSchema* schema);

}  // namespace shellcube::load
