// The members of a level that policies and removals leave in sight.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Those that some fact has which the statement may read, ascending as the engine's values. Null if
// no policy restricts the table. Only these may be given to the statement's expressions, whose
// functions, errors and running time would tell of any other.
const std::vector<std::int64_t>* ShownMembers(const Snapshot& snapshot, const FactTable& table,
                                              const schema::ColumnRef& level);

// Whether it has millions of members, of which some may be left only in removed rows.
bool MayHaveManyRemoved(const FactTable& table, const schema::ColumnRef& level);
// As ShownMembers, but also for such a level, unless most of its members are still in use.
const std::vector<std::int64_t>* NeededMembers(const Snapshot& snapshot, const FactTable& table,
                                               const schema::ColumnRef& level);
// As ShownMembers, but also whenever facts have been removed. A user's own function may keep or
// show whatever it is given.
const std::vector<std::int64_t>* MembersForUsersCode(const Snapshot& snapshot,
                                                     const FactTable& table,
                                                     const schema::ColumnRef& level);

}  // namespace shellcube::postgres
