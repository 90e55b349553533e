// Gives freed memory back to the system. The allocator does so only while it is being called, so
// without this a node that falls idle stays as large as its last load made it.
#pragma once

#include <ctime>

namespace shellcube::node {

class IdleMemory {
 public:
  IdleMemory();

  // Does nothing if the process has worked since the last call, and so may need the memory again.
  void Return();

 private:
  std::clock_t cpu_time_ = 0;
};

}  // namespace shellcube::node
