// Merges the parts of one learned cuboid a range of keys at a time, so that only the cells of that
// range are ever unpacked.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "cube/file.h"

namespace shellcube::cube {

// Calls `take` with the merged cells, each once and in the order of their keys, until it fails. The
// parts may be in any order. About `cells_at_once` of theirs go into each call.
Status MergeSorted(std::span<const CuboidReader> parts, std::span<const std::uint32_t> keys,
                   std::span<const StateId> states, std::size_t cells_at_once,
                   absl::FunctionRef<Status(query::GroupTable)> take);

}  // namespace shellcube::cube
