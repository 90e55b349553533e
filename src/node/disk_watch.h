// Finds lost and damaged files before a query needs them.
#pragma once

#include <thread>

#include "store/store.h"

namespace shellcube::node {

// Starts a thread that checks the folders every two seconds, and rereads every file from its disk
// at a gentle pace. Requires: `store` outlives it.
std::jthread WatchDisks(store::Store& store);

}  // namespace shellcube::node
