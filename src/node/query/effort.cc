#include "node/query/effort.h"

#include <atomic>
#include <ctime>

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;

static_assert(CLOCKS_PER_SEC == 1'000'000);

std::atomic<std::int64_t> scanning_ns = 0;
std::atomic<std::int64_t> merging_ns = 0;
std::atomic<std::uint64_t> merged_bytes = 0;

}  // namespace

Effort::Effort()
    : cpu_(std::clock()),
      scanning_(scanning_ns.load()),
      merging_(merging_ns.load()),
      merged_bytes_(merged_bytes) {}

void Effort::CountScanning(std::chrono::nanoseconds time) { scanning_ns += time.count(); }

void Effort::CountMerging(std::chrono::nanoseconds time, std::uint64_t bytes) {
  merging_ns += time.count();
  merged_bytes += bytes;
}

pb::Stay Effort::Since() const {
  const Effort now;
  pb::Stay stay;
  stay.set_us((now.time_ - time_) / 1us);
  stay.set_cpu_us((now.cpu_ - cpu_) / 1us);
  stay.set_scanning_us((now.scanning_ - scanning_) / 1us);
  stay.set_merging_us((now.merging_ - merging_) / 1us);
  stay.set_merged_bytes(now.merged_bytes_ - merged_bytes_);
  return stay;
}

}  // namespace shellcube::node
