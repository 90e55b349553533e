// A node's chores, above all finding lost and damaged files before a query needs them.
#pragma once

#include <thread>

#include "node/memory_watch.h"
#include "store/store.h"

namespace shellcube::node {

// Starts a thread that checks the folders every two seconds, rereads every file from its disk at a
// gentle pace, and returns freed memory. Requires: `store` outlives it.
std::jthread StartUpkeep(store::Store& store, const MemoryWatch::Options& memory);

}  // namespace shellcube::node
