// The SQL functions share and unshare: see docs/guide/groups.md. Each takes effect at once,
// whatever becomes of the transaction, and returns when this gateway shows the change.
#pragma once

#include <optional>

#include "postgres/server.h"

namespace shellcube::postgres {

// The labels of a table's own columns. `facts` is the fact table whose ids a column is shared as
// holding, or null.
struct IdLabels {
  // Raises if its label says otherwise. `is_by_name` if the caller has not given `ids`.
  void (*check)(Oid table, const char* column, const char* facts, bool is_by_name);
  void (*settle)(Oid table, const char* column, const char* facts);
};

// Says what was shared, for the caller to read. `ids` is a jsonb.
const char* Share(Oid relation, const char* group, std::optional<Datum> ids, IdLabels labels);
void Unshare(const char* name, const char* group);

// So that a view's text means the same in any session. Gives the level for AtEOXact_GUC.
int UseStandardSpelling();

}  // namespace shellcube::postgres
