// The fragments of one column that the cache holds unpacked.
//
// Each is ranked and evicted by itself, but a reader takes one list of them all. Counting a
// reference to each would miss the processor's caches once for each, which took 5% of a scan.
// Thread-safety: any thread.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/cache.h"

namespace shellcube::fragment {

class KeptFragments {
 public:
  ~KeptFragments();

  // Requires: it is called once, before anything else but `arrays`.
  void Resize(std::size_t fragments) { slots_ = std::vector<cache::Slot<Keeper>>(fragments); }

  // The array of each fragment, or null where it has none. They stay while this is held.
  [[nodiscard]] std::shared_ptr<const char* const> arrays() const;
  // Has what that touches fetched.
  void Foresee() const;

  [[nodiscard]] cache::AnySlot& slot(std::size_t fragment) { return slots_[fragment]; }
  // As cache::Slot::Put.
  void Put(std::size_t fragment, const std::shared_ptr<const char>& array, std::size_t bytes);

 private:
  struct List {
    absl::InlinedVector<const char*, 12> arrays;
    std::vector<std::shared_ptr<const char>> owners;
  };
  // The array is on the list for as long as this is in its slot.
  struct Keeper;

  // Unless the fragment has an array already and this is another. Returns whether it did.
  bool Set(std::size_t fragment, const std::shared_ptr<const char>& array);

  std::atomic<std::shared_ptr<const List>> list_;
  std::atomic<const List*> last_list_ = nullptr;  // It may have been freed.
  std::vector<cache::Slot<Keeper>> slots_;
};

}  // namespace shellcube::fragment
