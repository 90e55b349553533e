#pragma once

namespace shellcube::simulate {

// Founds a cluster, works it under faults, and then waits for it to be whole again.
// Requires: a simulated thread, in an empty working folder. The simulation must end when it
// returns.
void RunScenario(int nodes);

}  // namespace shellcube::simulate
