#include "node/storage/upkeep.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/file_digest.h"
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

// After a reboot, each fault would read megabytes around it, and the first queries would wait for
// most of the node's files. For this long they read only what they use, and later ones warm the
// rest.
constexpr std::chrono::minutes kColdTime{1};

// By the largest file, if that is more than a fault reads on most devices.
bool IsCold(store::Store& store) {
  constexpr std::uint64_t kLeastBytes = 1 << 20;
  const pb::Inventory all = store.List();
  const auto largest = std::ranges::max_element(
      all.files(), {}, [](const pb::StoredFile& one) { return one.file().bytes(); });
  if (largest == all.files().end() || largest->file().bytes() < kLeastBytes) return false;
  const auto file = store.Open(DigestOf(largest->file()));
  if (!file) return false;
  const std::string_view bytes = file->mapping->view();
  std::vector<unsigned char> pages((bytes.size() / getpagesize()) + 1);
  mincore(const_cast<char*>(bytes.data()), bytes.size(), pages.data());
  return std::ranges::none_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

}  // namespace

std::jthread StartUpkeep(store::Store& store, const MemoryWatch::Options& memory) {
  return std::jthread([&store, memory](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "upkeep");
    YieldToQueries();
    DiskKeeper disks(store);
    MemoryWatch watch(memory);
    using Clock = std::chrono::steady_clock;
    const Clock::time_point warm = IsCold(store) ? Clock::now() + kColdTime : Clock::time_point();
    const auto review = [&] { watch.Review(StoredBytes(store), Clock::now() < warm); };
    review();
    while (cluster::Sleep(stop, DiskKeeper::kTick)) {
      disks.Tick();
      review();
    }
  });
}

}  // namespace shellcube::node
