// The objects of users and groups that the cluster has removed. The state keeps them, with their
// owners' tokens and the names that their schemas had when they were written, so any gateway can
// make them, whether or not it saw the removal.
#pragma once

#include "gateway/postgres/roles.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// One that isn't removed comes first. Null if there is none.
const std::string* RoleWith(const Roles& roles, const std::string& token, bool may_be_removed);

// Makes a role and a schema as a removal would have left them, unless `roles` or the state's users
// and groups have that token. An object should follow in the same transaction, or both may be
// cleared away.
Status AddRemovedOwner(SqlTransaction& transaction, const pb::State& state,
                       const std::string& token, Roles& roles);

// What this gateway now calls the schema that the token's holder once had under that name. Empty if
// it has none.
Result<std::string> SchemaNow(PostgresSession& session, const pb::State& state, const Roles& roles,
                              const std::string& token, const std::string& schema);

// The schema in a saved object's key. Empty for any other text.
std::string SchemaInKey(const std::string& key);

// Runs `body` while each schema that the object's texts name is the one that they meant, and never
// a namesake's. No other session sees that. If it fails, the transaction must be undone.
Status WithSchemasAsWritten(PostgresSession& session, const pb::State& state, const Roles& roles,
                            const pb::SavedObject& object, absl::FunctionRef<Status()> body);

}  // namespace shellcube::gateway
