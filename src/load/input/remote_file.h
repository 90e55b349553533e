// Turns readers' many small reads of a remote object into few large requests.
#pragma once

#include <functional>

#include "load/input/input.h"

namespace shellcube::load {

struct RemoteObject {
  std::int64_t bytes = 0;
  // Gives exactly those bytes, or fails. Many threads call it at once.
  std::function<Result<std::string>(std::int64_t start, std::int64_t bytes)> fetch;
};

// A view of `object` with a position of its own. Blocks are fetched ahead of a reader that goes
// through them in order, and all views share those that were last used. So a batch that fits in an
// eighth of the memory is fetched once, though it is hashed and sampled before it is read.
// Requires: `object` lives as long as the process.
InputFile ReadInBlocks(const RemoteObject& object);

// Waits for the fetches that are under way, and starts no more.
void StopFetching();

}  // namespace shellcube::load
