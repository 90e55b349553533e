// Fork and join, for coarse work such as files and slices.
#pragma once

#include <cstddef>
#include <functional>

#include "base/error.h"

namespace shellcube {

// The cores that this process may run on.
std::size_t CoreCount();

// Calls work(0) to work(count - 1) on at most `threads` threads, the caller's among them. After a
// failure no more calls start, and the error with the lowest index is returned. The threads are
// inside the caller's Work, if it has one, and each call is a checkpoint.
Status ParallelFor(std::size_t count, std::size_t threads,
                   const std::function<Status(std::size_t)>& work);

}  // namespace shellcube
