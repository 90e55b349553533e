// What is particular to a request whose rows are parts of entities.
#pragma once

#include "postgres/request.h"

namespace shellcube::postgres {

// Whether PostgreSQL might evaluate an expression for each of the parts. They are too many to send
// back as a look-up table, so such a query is better off fetching them as groups.
bool MayTabulateParts(const Request& request);

// A condition on the keys of parts holds for their facts too. Tested there, it spares work, and
// keeps the facts that it excludes from raising an error.
void FilterPartsByKeys(Request& request);

}  // namespace shellcube::postgres
