// Replaces a function of the C library, for this program and for every library that it loads.
#pragma once

#include <dlfcn.h>

#include <cerrno>

#include "simulate/machine/scheduler.h"

namespace shellcube::simulate {

inline int Refuse(int number) {
  errno = number;
  return -1;
}

}  // namespace shellcube::simulate

// The body that follows serves simulated threads. Any other caller gets the library's own function.
#define SC_REPLACE_IF(condition, Return, name, parameters, arguments)                           \
  static Return Simulated_##name parameters;                                                    \
  [[gnu::visibility("default")]]                                                                \
  Return Replaced_##name parameters asm(#name);                                                 \
  Return Replaced_##name parameters {                                                           \
    if (::shellcube::simulate::IsSimulated() && (condition)) return Simulated_##name arguments; \
    static constinit void* real = nullptr;                                                      \
    if (real == nullptr) real = dlsym(RTLD_NEXT, #name);                                        \
    return reinterpret_cast<decltype(&Simulated_##name)>(real) arguments;                       \
  }                                                                                             \
  static Return Simulated_##name parameters
#define SC_REPLACE(...) SC_REPLACE_IF(true, __VA_ARGS__)
