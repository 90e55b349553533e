// Reads a run file.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "fragment/facts.h"

namespace shellcube::fragment {

// Opening checks only the directory. Each section's checksum is verified on its first use, and a
// mismatch is a code::kCorrupt error. Thread-safety: any number of threads may use one at once.
class Run {
 public:
  // Requires: `file` is 8-byte aligned.
  static Result<std::shared_ptr<const Run>> Open(Bytes file);

  [[nodiscard]] std::size_t rows() const;
  [[nodiscard]] Result<Facts> Decode() const;
};

}  // namespace shellcube::fragment
