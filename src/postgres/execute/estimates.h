// Puts measured estimates into EXPLAIN, in place of the planner's guesses at the rows of each scan.
#pragma once

namespace shellcube::postgres {

void InstallEstimates();

}  // namespace shellcube::postgres
