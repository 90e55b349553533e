// Does work in ranges, whose length follows what memory allows.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>

#include "base/error.h"

namespace shellcube::query {

struct Pace {
  std::size_t first = 1;
  std::size_t most = SIZE_MAX;
  // A try that doesn't fit is wasted, so it shrinks faster than it grows.
  std::size_t shrink = 4;
};

// Calls `take` for ranges that cover 0 to `count`, as long as fit. It gives whether its range did,
// and for a range of one it must not give false.
Status InRanges(std::size_t count, Pace pace,
                absl::FunctionRef<Result<bool>(std::size_t begin, std::size_t end)> take);

}  // namespace shellcube::query
