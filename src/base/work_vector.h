// Arrays whose length follows the rows, groups or values of a statement.
//
// Inside a Work (base/work.h), allocating a sizeable one is a checkpoint, so it may throw. Abseil's
// hash tables and protobuf can't be unwound: make such a value first, and then move it into them.
#pragma once

#include <cstddef>
#include <memory>
#include <new>
#include <vector>

namespace shellcube {

// Free it with `operator delete`.
void* AllocateOrStop(std::size_t bytes);

template <class T>
struct WorkAllocator {
  using value_type = T;

  WorkAllocator() = default;
  template <class Other>
  // NOLINTNEXTLINE(google-explicit-constructor): containers convert their allocators.
  constexpr WorkAllocator(const WorkAllocator<Other>& /*unused*/) {}

  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= __STDCPP_DEFAULT_NEW_ALIGNMENT__);
    return static_cast<T*>(AllocateOrStop(count * sizeof(T)));
  }
  void deallocate(T* block, std::size_t /*count*/) { ::operator delete(block); }
  bool operator==(const WorkAllocator&) const = default;
};

template <class T>
using WorkVector = std::vector<T, WorkAllocator<T>>;

// Uninitialised elements.
template <class T>
std::shared_ptr<T[]> MakeWorkArray(std::size_t count) {  // NOLINT(*-avoid-c-arrays)
  return std::allocate_shared_for_overwrite<T[]>(WorkAllocator<T>(), count);  // NOLINT(*-c-arrays)
}

}  // namespace shellcube
