// What one user's SQL may do while another's rights, or hidden facts, are within its reach.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether the node, apart from its children, calls only built-in functions that change nothing and
// can't be made to run a user's code or query.
bool CallsNothingHarmful(Node* node);

// Whether an expression is made only of such nodes, and of columns and parameters.
bool IsHarmless(Node* expression);

// Whether it is also sure to raise no error, whatever its constants and parameters are.
bool CannotFail(Node* expression);

// Has security_barrier views over facts planned as plain ones, if nothing that could then be moved
// below a barrier would tell of the rows that it meets.
void LiftNeedlessBarriers(Query& query);

}  // namespace shellcube::postgres
