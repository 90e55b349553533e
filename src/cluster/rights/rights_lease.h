#pragma once

#include <chrono>

namespace shellcube::cluster {

// How long a session may go by the tables and users that the witnesses last told it of. A command
// that can't reach a gateway waits this out after its commit. Without it each fetch, and each
// statement of a REPEATABLE READ transaction, would need a round of the witnesses.
inline constexpr std::chrono::milliseconds kRightsLease{500};

}  // namespace shellcube::cluster
