// Makes the loss of USAGE on a schema hold, since a group may have given it.
//
// PostgreSQL asks for it only as it looks up a name, and a plan or a stored definition may have
// done so long ago.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// The current user has looked up a name in it.
void NoteUseOfSchema(Oid schema);

// Raises unless the user has USAGE on the relation's schema, or can never have needed it.
void CheckSchemaOfRelation(Oid relation, Oid user);
// The same, unless the user can only have reached the function through the view, policy or function
// of somebody who has.
void CheckSchemaOfFunction(Oid function, Oid user);

}  // namespace shellcube::postgres
