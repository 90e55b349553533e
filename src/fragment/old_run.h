// Decodes the columns of a SCRUN001 file, which 0.3.1 and earlier wrote.
#pragma once

#include <cstdint>
#include <vector>

#include "fragment/run_file.h"

namespace shellcube::fragment::old {

// Each gives an element for every row.
Result<std::vector<std::int64_t>> DecodeEntities(const RunFile& file);
Result<std::vector<std::uint32_t>> DecodeCodes(const RunFile& file,
                                               const pb::RunDimension& dimension);
// A double that has decimals is still its integer.
Result<Column> DecodeValues(const RunFile& file, const pb::RunMeasure& measure);

}  // namespace shellcube::fragment::old
