// Copies of parts of files, each checked after it was made.
//
// A mapped page can change at any moment: the kernel may evict it, and a device may then give other
// bytes with no error. So nothing is computed from a mapping, only from such copies.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>
#include <string_view>

#include "base/cache.h"

namespace shellcube {

// About how long it takes to copy and check so much of a file.
double CopyingNs(std::size_t bytes);

// The cache's place for one part's copy. Thread-safety: any thread.
class CheckedCopy {
 public:
  // Zeros that follow a copy, since vector kernels read past the end.
  static constexpr std::size_t kSpareBytes = 1024;

  using IsSound = absl::FunctionRef<bool(std::string_view)>;

  // A copy of `stored` that starts on a cache line, or null if `is_sound` refuses it. It may throw
  // as a WorkVector does.
  [[nodiscard]] static std::shared_ptr<const char> Make(std::string_view stored, IsSound is_sound);
  // What that takes, for so many stored bytes.
  [[nodiscard]] static std::size_t BytesFor(std::size_t stored);

  // As Make, unless one is kept. Requires: `stored` is the same part each time.
  [[nodiscard]] std::shared_ptr<const char> Get(std::string_view stored, IsSound is_sound);
  [[nodiscard]] bool is_kept() const { return slot_.is_full(); }

 private:
  cache::Slot<char> slot_;
};

}  // namespace shellcube
