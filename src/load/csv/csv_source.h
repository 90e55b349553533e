// Reads CSV. One thread at a time hands out blocks of the text, and any thread parses one.
#pragma once

#include "load/source.h"

namespace shellcube::load {

Result<std::unique_ptr<Source>> OpenCsv(const std::filesystem::path& path,
                                        const ReadOptions& options, const pb::TableSchema* schema);

}  // namespace shellcube::load
