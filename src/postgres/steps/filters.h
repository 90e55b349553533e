// Puts each condition at the earliest step that can test it.
#pragma once

#include "postgres/steps/step.h"

namespace shellcube::postgres {

// Leaves `rows` with only those that pass. A condition that may fail goes no further than a join,
// which might have removed the rows that it fails on. One that reads an enclosing join's row stays
// on top, so that what is below it is computed once.
void AddCondition(Step*& rows, Node* condition);

// The conditions on top of `second` become the join's.
Step* JoinOf(pb::Step::Join::Kind kind, Step* first, Step* second);

}  // namespace shellcube::postgres
