// Keeps in a view the casts that do nothing yet, such as that of an integer column to integer.
// PostgreSQL leaves them out, since it never changes the type of a column that a view reads.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Analyses one SELECT, as CREATE VIEW does.
Query* ParseView(const char* sql);

// Whether it is such a cast.
bool IsIdleCast(Node* node);

void InstallWrittenCastsHooks();

}  // namespace shellcube::postgres
