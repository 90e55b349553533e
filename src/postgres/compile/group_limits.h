// Finds the first rows of each partition, where partitions span entities.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

struct ChosenRows {
  Term condition;
  std::int64_t rows;  // Of those that are assumed, how many pass it.
};

// The first `wanted` of each of the request's partitions, with their ties, and perhaps a few that
// come straight after. No row before a chosen one is left out, so each keeps its rank.
ChosenRows FirstOfEachPartition(Compiler& compiler, const Request& request, std::int64_t wanted);

// The same for groups that have come, and are sorted by that aggregate.
const query::Answer& FirstGroups(const query::AnswerTable& groups, const Request& request,
                                 int aggregate, std::int64_t wanted);

}  // namespace shellcube::postgres
