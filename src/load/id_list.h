// Reads a list of entities.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "proto/table.pb.h"

namespace shellcube::load {

// From the entity's column of a Parquet or CSV file, or from a text file with one id on each line.
Result<std::vector<std::string>> ReadIds(const std::filesystem::path& path,
                                         const pb::TableSchema& schema,
                                         const std::string& encoding = {});

}  // namespace shellcube::load
