#include "node/storage/upkeep.h"

#include <pthread.h>

#include "base/pace.h"
#include "cluster/waiting.h"
#include "node/storage/disk_keeper.h"

namespace shellcube::node {
namespace {

std::uint64_t StoredBytes(const store::Store& store) {
  const pb::NodeStatus status = store.Describe();
  std::uint64_t bytes = 0;
  for (const pb::DiskStatus& disk : status.disks()) bytes += disk.bytes();
  return bytes;
}

}  // namespace

std::jthread StartUpkeep(store::Store& store, const MemoryWatch::Options& memory) {
  return std::jthread([&store, memory](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "upkeep");
    YieldToQueries();
    DiskKeeper disks(store);
    MemoryWatch watch(memory);
    watch.Review(StoredBytes(store));
    while (cluster::Sleep(stop, DiskKeeper::kTick)) {
      disks.Tick();
      watch.Review(StoredBytes(store));
    }
  });
}

}  // namespace shellcube::node
