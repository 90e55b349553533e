// A plan that joins facts to own tables is made for what those hold: how large they are, and
// whether their keys repeat. No write invalidates a kept plan, so such a one is made again for each
// run.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

void InstallSingleUse();

void UseOnceIfOverOwnTables(PlannedStmt& plan);

}  // namespace shellcube::postgres
