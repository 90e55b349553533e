#include "node/upkeep.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <random>

#include "base/file_digest.h"
#include "base/pace.h"
#include "base/random_id.h"

namespace shellcube::node {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kTick{2};
constexpr std::int64_t kScrubBytesPerTick = 4 << 20;  // For each disk: 180 GB a day.
constexpr std::chrono::seconds kShortestPass{30};

std::uint64_t StoredBytes(const store::Store& store) {
  const pb::NodeStatus status = store.Describe();
  std::uint64_t bytes = 0;
  for (const pb::DiskStatus& disk : status.disks()) bytes += disk.bytes();
  return bytes;
}

class Scrubber {
 public:
  explicit Scrubber(store::Store& store)
      : store_(store), allowance_(kScrubBytesPerTick * store.Describe().disks_size()) {}

  void Tick() {
    if (queue_.empty() && Clock::now() >= pass_began_ + kShortestPass) BeginPass();
    credit_ = std::min<std::int64_t>(credit_, 0) + allowance_;
    for (; credit_ > 0 && !queue_.empty(); queue_.pop_back()) {
      credit_ -= static_cast<std::int64_t>(store_.Scrub(queue_.back()));
    }
  }

 private:
  void BeginPass() {
    pass_began_ = Clock::now();
    const pb::Inventory inventory = store_.List();
    for (const pb::StoredFile& stored : inventory.files())
      queue_.push_back(DigestOf(stored.file()));
    // Otherwise a node that restarts often would never reach the last files.
    std::ranges::shuffle(queue_, std::minstd_rand(RandomId()));
  }

  store::Store& store_;
  const std::int64_t allowance_;
  std::int64_t credit_ = 0;
  std::vector<Digest> queue_;
  Clock::time_point pass_began_ = Clock::now() - kShortestPass;
};

}  // namespace

std::jthread StartUpkeep(store::Store& store, const MemoryWatch::Options& memory) {
  return std::jthread([&store, memory](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "upkeep");
    YieldToQueries();
    Scrubber scrubber(store);
    MemoryWatch watch(memory);
    watch.Review(StoredBytes(store));
    std::mutex mutex;
    std::condition_variable_any never;
    std::unique_lock lock(mutex);
    while (!never.wait_for(lock, stop, kTick, [&] { return stop.stop_requested(); })) {
      store.CheckDisks();
      scrubber.Tick();
      watch.Review(StoredBytes(store));
    }
  });
}

}  // namespace shellcube::node
