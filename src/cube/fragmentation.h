// Guesses what queries will ask, and chooses the dimensions that split a run's rows into fragments.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "cube/sample.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// For each dimension, how likely a query is to name it, relative to the others. The evidence is
// that people declare the important ones first, seldom ask about empty ones, and ask about dates.
std::vector<double> Interest(const pb::TableSchema& schema, const Sample& sample);

// The calendar, and the interesting dimensions that best cut the rows independently of each other.
std::vector<std::size_t> ChooseFragmentation(const pb::TableSchema& schema, const Sample& sample);

}  // namespace shellcube::cube
