#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/pace.h"
#include "base/resource_limits.h"
#include "base/work.h"

namespace shellcube {

std::size_t CoreCount() {
  cpu_set_t allowed;
  SC_CHECK(sched_getaffinity(0, sizeof allowed, &allowed) == 0);
  static const std::size_t quota = LowestCpuQuota(ControlGroups::Own()).value_or(CPU_SETSIZE);
  return std::min<std::size_t>(CPU_COUNT(&allowed), quota);
}

Status ParallelFor(std::size_t count, std::size_t threads,
                   const std::function<Status(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  std::size_t failed_at = count;
  Status outcome;
  std::optional<Error> stopped;
  const auto drain = [&, own = Work::Current()] {
    const Work::Inside inside(own);
    for (std::size_t index = next++; index < count; index = next++) {
      Status status;
      const Status ran = Attempt([&] {
        Checkpoint();
        status = work(index);
        return Status();
      });
      if (ran && status) continue;
      next = count;
      const std::scoped_lock lock(mutex);
      if (!ran) stopped = ran.error();
      if (index < failed_at) {
        failed_at = index;
        outcome = std::move(status);
      }
    }
  };
  const auto help = [&drain, price = PacedThread::PriceHere()] {
    std::optional<PacedThread> paced;
    if (price > 0) paced.emplace(price);
    drain();
  };
  {
    std::vector<std::jthread> helpers;
    for (std::size_t i = 1; i < std::min(threads, count); ++i) helpers.emplace_back(help);
    drain();
    if (!helpers.empty()) {
      const Work::Outside waiting;
      helpers.clear();
    }
  }
  if (stopped) throw Work::Stopped(*std::move(stopped));
  return outcome;
}

}  // namespace shellcube
