// Takes a fact table, or what is shared, out of use while readers hold it.
//
// PostgreSQL's own DROP waits for every transaction that has read the relation, and holds up all
// later readers meanwhile. So it is renamed in the catalogs, which waits for nobody, and dropped
// once nothing depends on it. Backends refuse to read it meanwhile: see postgres/session/rights.h.
#pragma once

#include <string>

#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// The statements that free its name. Requires: `relation` is quoted for SQL.
std::string SettingAside(const PostgresSession& session, const std::string& relation);

// Sets a table aside that is not to be dropped while this session lasts. Gives its new name.
Result<std::string> SetAsideForLater(PostgresSession& session, const std::string& table);

// The statements that rename it in that way, and leave it in use. Requires: it is quoted.
std::string Renaming(const PostgresSession& session, const std::string& relation,
                     const std::string& name);

// A condition that the row of pg_class with that alias has been set aside.
std::string IsSetAside(std::string_view alias);

// The same for an earlier foreign table: see foreign_tables.h. It too goes once nothing needs it.
std::string IsEarlier(std::string_view alias);

// A condition that something else depends on that row's relation, such as an analyst's view.
std::string IsNeeded(std::string_view alias);

// Drops those that no transaction holds, or empties them if they are needed. Returns whether any is
// left.
Result<bool> DropThoseSetAside(PostgresSession& session);

// Deletes the rows of those that are left. Fails while a view is, whose text may have ids.
Status EmptyThoseSetAside(PostgresSession& session);

}  // namespace shellcube::gateway
