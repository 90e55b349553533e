// Turns readers' many small reads of a remote object into few large requests.
#pragma once

#include "load/input/input.h"

namespace shellcube::load {

// A view of `object` with a position of its own. Blocks are fetched ahead of a reader that goes
// through them in order, and all views share those that were last used. So a batch that fits in an
// eighth of the memory is fetched once, though it is hashed and sampled before it is read.
// Requires: `object` knows its size, and lives as long as the process.
InputFile ReadInBlocks(InputFile object);

}  // namespace shellcube::load
