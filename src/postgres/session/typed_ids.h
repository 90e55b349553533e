// Finds the participants' ids that are typed into a view, so that a withdrawal can reach them: see
// cluster/rights/typed_ids.h.
//
// A constant is one if it is tested for equality with a column of ids, is united with one, or is an
// output with an entity's name. Both are followed through subqueries, joins, views, casts, arrays
// and the aggregates that give their inputs, but not through arithmetic or other functions. So the
// 3 of `id % 10 = 3` is none.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Requires: the query was parsed from `text`, as PostgreSQL writes a view under
// UseStandardSpelling, or else is a stored one. It is not rewritten.
void FindTypedIds(Query& query, std::string_view text,
                  google::protobuf::RepeatedPtrField<pb::TypedIds>& found);

}  // namespace shellcube::postgres
