// Spares a join the pairs that nothing would tell apart.
#pragma once

#include "postgres/steps/step.h"

namespace shellcube::postgres {

// `joins` are steps under `last` whose readers ignore repeats. Each inner one that has an input
// which nothing above it reads becomes a semi join, so that a row stops at its first match.
// `results` are the expressions above `last`. Unless it `may_reorder`, rows keep their order.
void MakeSemiJoins(const Step& last, List* results, std::span<Step* const> joins, bool may_reorder);

}  // namespace shellcube::postgres
