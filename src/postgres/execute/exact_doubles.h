// The functions behind the aggregates of doubles that PostgreSQL runs, which round only at the end,
// as the nodes' do. shellcube--2--3.sql declares them, and IsUnrounded says what a bytea holds.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Transitions. The state is NULL until a row has every argument.
Datum AddDouble(FunctionCallInfo fcinfo);
Datum AddMoments(FunctionCallInfo fcinfo);
Datum AddUnrounded(FunctionCallInfo fcinfo);
// Gives the statistic that the function is named for, and leaves the state as it is.
Datum FinishDoubles(FunctionCallInfo fcinfo);

// A double as a bytea, and a bytea times a positive count.
Datum Unrounded(FunctionCallInfo fcinfo);
Datum UnroundedTimes(FunctionCallInfo fcinfo);

}  // namespace shellcube::postgres
