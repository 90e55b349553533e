#include "base/read_log.h"

#include <sys/resource.h>

#include <utility>

namespace shellcube {

ReadLog& ReadLog::Own() {
  thread_local ReadLog log;
  own_ = &log;
  return log;
}

bool ReadLog::TakeDiskRead() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const std::int64_t reads = usage.ru_inblock + usage.ru_majflt;
  return std::exchange(disk_reads_, reads) != reads;
}

}  // namespace shellcube
