// The foreign-data wrapper: a filtered scan of raw facts, for whatever no rewrite has taken.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

FdwRoutine* NewWrapper();
bool IsOurWrapper(const FdwRoutine& routine);

// Notes what keeps the query's scans of facts from being aggregated, for EXPLAIN and errors.
void BlameScans(const Query& query, const char* obstacle);

// Makes every scan in the query leave to PostgreSQL the conditions that may fail.
void PushOnlySafeFilters(Node* node);

}  // namespace shellcube::postgres
