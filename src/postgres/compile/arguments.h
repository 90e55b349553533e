// Puts a scan's arguments into its request, and evaluates all that doesn't depend on the facts.
//
// PostgreSQL evaluates such a part only when a row reaches it. So one that may raise an error waits
// until the cluster has found such a row, and is NULL if there is none.
#pragma once

#include "postgres/request.h"

namespace shellcube::postgres {

struct Arguments {
  int count = 0;
  // Whether Param `number` is a subquery that hasn't run yet.
  absl::FunctionRef<bool(int number)> is_pending;
  absl::FunctionRef<SqlValue(int number)> evaluate;
};

// `has_rows` is given requests for a count(*), with no Params, and says whether any is above 0.
Request Bind(const Request& request, const Arguments& arguments,
             absl::FunctionRef<bool(const Request&)> has_rows);

}  // namespace shellcube::postgres
