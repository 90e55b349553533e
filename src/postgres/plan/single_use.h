// A plan that joins facts to gathered tables is made for what those hold: how large they are, and
// whether their keys repeat. No write invalidates a kept plan, so such a one is made again for each
// run.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

void InstallSingleUse();

// It is, if it reads own tables or if the sizes of loaded ones chose which to gather.
void UseOnceIfMadeForContents(PlannedStmt& plan, bool is_chosen_by_size);
bool IsChosenBySize(const PlannedStmt& plan);

}  // namespace shellcube::postgres
