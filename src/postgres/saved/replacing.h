// Takes copies of saved objects out of the way of their new definitions, and loses nothing that
// only this gateway has: see docs/internals/saved-objects.md.
#pragma once

#include "postgres/saved/units.h"

namespace shellcube::postgres {

// Removes those copies, and the saved and local objects that depend on them, and says what to make.
// If all are saved, they are dropped. Otherwise they become formers, which no statement can read.
// A local object's text has its needs' present names. Requires: AsExtension.
void ClearForSuccessors(const pb::SavedClearing& request, pb::SavedCleared& cleared);

// Drops the formers that nothing needs, and empties the rest. Requires: AsExtension.
void DropFormers();

}  // namespace shellcube::postgres
