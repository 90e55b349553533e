// Working memory for one block of rows. Each thread reuses its own, so it stays in the cache.
#pragma once

#include <cstddef>
#include <type_traits>

namespace shellcube::query::scan {

// Everything that Take gives on this thread while a frame lives is freed when the frame ends.
class ScratchFrame {
 public:
  ScratchFrame();
  ~ScratchFrame();
  ScratchFrame(const ScratchFrame&) = delete;
  ScratchFrame& operator=(const ScratchFrame&) = delete;

 private:
  std::size_t chunk_;
  std::size_t used_;
};

void* TakeBytes(std::size_t bytes);

// Uninitialised room for `count` values, and for the 64 more that a kernel may overrun.
// Requires: a frame is open, and `count` is at most one block's rows.
template <class T>
  requires std::is_trivial_v<T>
T* Take(std::size_t count) {
  return static_cast<T*>(TakeBytes((count + 64) * sizeof(T)));
}

}  // namespace shellcube::query::scan
