// Numbers that no other process, and no earlier run, will have drawn.
#pragma once

#include <cstdint>
#include <random>

namespace shellcube {

inline std::uint64_t RandomId() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace shellcube
