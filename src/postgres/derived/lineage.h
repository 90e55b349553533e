// Where a statement's results come from, and so whether a derived table can hold them.
#pragma once

#include "postgres/nodes.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

struct ResultLineage {
  // The one result that holds participants' ids, from 1, and the name of their entity.
  AttrNumber id = InvalidAttrNumber;
  const char* entity = nullptr;
  Bitmapset* levels = nullptr;  // The results that are copies of levels.
};

// Nothing unless a withdrawal could reach every id in the results, and the user's own grants cover
// all that is read. Results count by their `resno`. Requires: the query has been rewritten.
std::optional<ResultLineage> TraceResults(Query& query, const FactTables& tables);

// Adds the fact tables that the plan reads, also through analysts' tables.
void AddSources(const List* permissions,
                google::protobuf::RepeatedPtrField<pb::DerivedSource>& all);

// The permissions of the query and of all its subqueries, in a new list.
List* PermissionsIn(Query& query);

}  // namespace shellcube::postgres
