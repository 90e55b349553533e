// Reads a cube file.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::cube {

// Opening checks only the directory. Each section's checksum is verified on its first use, and a
// mismatch is a code::kCorrupt error. Thread-safety: any number of threads may use one at once.
class CubeFile {
 public:
  static Result<std::shared_ptr<const CubeFile>> Open(Bytes file);
};

}  // namespace shellcube::cube
