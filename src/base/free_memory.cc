#include "base/free_memory.h"

#include <mimalloc.h>

#pragma weak mi_collect

namespace shellcube {

bool ReturnFreedMemory() {
  if (mi_collect == nullptr) return false;
  mi_collect(true);
  return true;
}

}  // namespace shellcube
