// The moments at which a fault does most harm. Chance alone would seldom hit them.
#pragma once

#include <cstdint>
#include <functional>

#include "simulate/machine/scheduler.h"

namespace shellcube::simulate {

enum class Moment : std::uint8_t {
  kCommit,        // A new root is about to be sent to the catalog.
  kCatalogWrite,  // Any other write is.
  kPinsRead,      // The pins are about to be read.
  kRequest,       // A command or the controller is about to store, copy, build or delete files.
  kSync,          // A folder is about to be synced.
  kCount,
};

// If set, it says whether a fault is to begin now. It must not block.
inline std::function<bool(Moment)> at_moment;

inline void Reach(Moment moment) {
  if (at_moment && at_moment(moment)) Sleep(1us);
}

}  // namespace shellcube::simulate
