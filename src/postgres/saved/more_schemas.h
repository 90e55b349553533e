// Lets an analyst make further schemas, for themselves or their groups: see session/holders.h.
//
// The right to create in the database would also allow extensions, publications and any name.
#pragma once

#include "postgres/saved/units.h"

namespace shellcube::postgres {

// Makes an empty first schema for each user who has none, since every other gateway keeps it.
// Says whether there was one. Requires: AsExtension.
bool RestoreFirstSchemas();

// What a member puts in a group's schema becomes the group's, so that any member can replace it,
// and what one takes out becomes theirs. Raises if the group could not have made it. Requires:
// AsExtension.
void SettleOwner(Address unit);

// Requires: it is the first hook on utility statements, so that the others see the analyst.
void InstallSchemaHook();

}  // namespace shellcube::postgres
