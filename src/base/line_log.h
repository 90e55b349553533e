#pragma once

#include <unistd.h>

#include "base/file.h"

namespace shellcube {

// Ends the last line, if a full disk has cut it short. False sets errno.
// Requires: the file is open to read and to append.
inline bool EndLastLine(const Descriptor& file) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  char last = '\n';
  if (size != 0 && pread(file.get(), &last, 1, size - 1) < 0) return false;
  return last == '\n' || write(file.get(), "\n", 1) == 1;
}

}  // namespace shellcube
