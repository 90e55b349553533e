// Reads a list of entities.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "load/notes.h"
#include "load/source.h"

namespace shellcube::load {

// From the entity's column of Parquet or CSV files, or from text files with one id on each line.
// Files and folders are read as a load would read them, and none may change meanwhile.
Result<std::vector<std::string>> ReadIds(std::span<const std::filesystem::path> paths,
                                         const pb::TableSchema& schema, ReadOptions options,
                                         Notes& notes);

}  // namespace shellcube::load
