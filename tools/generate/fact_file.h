// Writes generated rows as an ordinary Parquet or CSV file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "base/error.h"
#include "generate/rows.h"

namespace shellcube::generate {

// The path's extension, .parquet or .csv, chooses the format. Memory stays near 300 MB however many
// rows there are. Any number of threads may each write a file.
Status WriteFactFile(const std::filesystem::path& path, const Batch& batch,
                     std::span<const std::uint64_t> row_numbers);

}  // namespace shellcube::generate
