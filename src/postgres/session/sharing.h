// The SQL functions share and unshare: see docs/guide/groups.md. Each takes effect at once,
// whatever becomes of the transaction, and returns when this gateway shows the change.
#pragma once

#include <optional>

#include "postgres/server.h"

namespace shellcube::postgres {

// Is told of each column that was shared as holding a fact table's ids.
using IdsTaker = void (*)(Oid table, const char* column, const char* facts);

// Says what was shared, for the caller to read. `ids` is a jsonb.
const char* Share(Oid relation, const char* group, std::optional<Datum> ids, IdsTaker take_ids);
void Unshare(const char* name, const char* group);

// So that a view's text means the same in any session. Gives the level for AtEOXact_GUC.
int UseStandardSpelling();

}  // namespace shellcube::postgres
