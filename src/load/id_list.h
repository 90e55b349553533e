// Reads a list of entities.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "load/notes.h"
#include "load/source.h"

namespace shellcube::load {

// From the entity's column of a Parquet or CSV file, or from a text file with one id on each line.
// Each is read as a load would read it.
Result<std::vector<std::string>> ReadIds(const std::filesystem::path& path,
                                         const pb::TableSchema& schema, ReadOptions options,
                                         Notes& notes);

}  // namespace shellcube::load
