// Turns a logical plan into a Request: one filtered scan of the facts, in which whatever the plan
// computes for each entity has become that entity's aggregates.
#pragma once

#include "postgres/logical/plan.h"
#include "postgres/request.h"

namespace shellcube::postgres::logical {

// `results` has what the root query needs of the plan's rows, in terms of its columns: keys, sets,
// outputs and limits. Gives nothing if the plan has been refused, here or earlier.
std::optional<Request> Lower(Plan& plan, const Request& results);

}  // namespace shellcube::postgres::logical
