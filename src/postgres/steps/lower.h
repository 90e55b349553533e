// Turns a logical plan into a Request whose rows come from steps. They can express any plan that
// TieEntities has proved, where entity aggregates express only some, though faster.
#pragma once

#include "postgres/logical/plan.h"
#include "postgres/request.h"

namespace shellcube::postgres::logical {

// As Lower. Requires: the plan takes steps.
std::optional<Request> LowerToSteps(Plan& plan, const Request& results);

// Whether it counts the different tuples of the entity and other values, which only steps can do
// without sending them.
bool CountsEntityTuples(Plan& plan, const Aggref& call);
// Whether it counts so many different tuples, of such fields, that they are best exchanged.
bool CountsWideTuples(Plan& plan, const Aggref& call);

}  // namespace shellcube::postgres::logical
