// What can be proved of an expression or a query. Each test goes by a list of what is allowed, so a
// node that it doesn't know gets the cautious answer.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether the node, apart from its children, computes one value from theirs and does nothing else.
// Columns, parameters, aggregates and subqueries are not such.
bool IsScalarStep(Node* node);

// False only if no row can make it raise an error. An aggregate's value counts as given.
bool MayFail(Node* expression);
// The same, counting the work inside aggregates too.
bool MayFailAtAnyDepth(Node* expression);
// False only if evaluating it once, with the subqueries in it, raises no error.
bool ArgumentMayFail(Node* argument);

// Whether values that compare equal are alike in every way, as 0 and -0 or 1.0 and 1.00 are not.
bool HasOneImage(Node* expression);

// Whether a date is known not to be infinite. `is_stored` says which columns are so.
bool IsFiniteDate(Node* date, absl::FunctionRef<bool(const Var&)> is_stored);

// Whether a select list calls a function that may do more than give a value, even if that is
// unread.
bool HasEffects(const List* targets);

// Whether two runs of a query or expression in one statement give the same rows, if they meet their
// input in the same order.
bool IsRepeatable(Node* node);
// Whether that order may change which rows a query gives, at any depth.
bool DependsOnOrder(Node* node);

}  // namespace shellcube::postgres
