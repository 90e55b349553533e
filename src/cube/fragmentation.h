// Chooses the dimensions that split the rows of a run into fragments.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "cube/sample.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// The positions in the schema of the dimensions with those names. Unknown names are left out.
std::vector<std::size_t> PositionsOf(const pb::TableSchema& schema,
                                     const google::protobuf::RepeatedPtrField<std::string>& names);

// How much a dimension is likely to be asked about, relative to the others. With no query yet seen,
// the evidence is that people declare the important ones first and seldom ask about empty ones.
double Interest(const Sample& sample, std::size_t dimension);

// The schema's choice, or else a calendar and the dimensions that best cut the rows independently.
std::vector<std::size_t> ChooseFragmentation(const pb::TableSchema& schema, const Sample& sample);

}  // namespace shellcube::cube
