// Writes down how to make a unit, from the catalogs. All of it requires AsExtension.
#pragma once

#include "postgres/saved/units.h"

namespace shellcube::postgres {

// Whether that is a kind of object that can be saved.
bool CanDescribe(Address unit);

// Fills in all but its key, counters and rows.
void Describe(Address unit, const Identity& identity, pb::SavedObject& object);
void DescribeCounters(Address unit, pb::SavedObject& object);

bool HasRows(Address unit);

// Takes away every grant, comment and label that Describe would list.
void ClearSettings(Address unit);

}  // namespace shellcube::postgres
