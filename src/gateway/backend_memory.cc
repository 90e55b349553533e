#include "gateway/backend_memory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <tuple>

#include "base/file.h"
#include "base/memory_account.h"
#include "base/work.h"
#include "cluster/runtime/metrics.h"
#include "gateway/mapped_file.h"

namespace shellcube::gateway {
namespace {

// Backends draw a little at a time, so they are granted this part of the limit ahead.
constexpr std::uint64_t kStepsPerLimit = 32;

}  // namespace

Result<std::unique_ptr<BackendMemory>> BackendMemory::Start() {
  const std::string path(kBackendLedgerFile);
  unlink(path.c_str());
  MappedFile file = SC_TRY(MakeMappedFile(path, sizeof(BackendLedger)));
  auto* ledger = new (file.writable.data()) BackendLedger();
  // As for the socket, the folder keeps others out.
  if (sem_init(&ledger->changed, /*pshared=*/1, 0) != 0 || chmod(path.c_str(), 0666) != 0) {
    return FailFromErrno("share", path);
  }
  return std::make_unique<BackendMemory>(*ledger, std::move(file.bytes));
}

BackendMemory::BackendMemory(BackendLedger& ledger, Bytes mapping)
    : ledger_(ledger),
      mapping_(std::move(mapping)),
      thread_([this](const std::stop_token& stop) { Follow(stop); }) {}

BackendMemory::~BackendMemory() {
  thread_.request_stop();
  sem_post(&ledger_.changed);
}

void BackendMemory::Follow(const std::stop_token& stop) {
  auto& gauge = metrics::Gauge("backend_memory_bytes", "What PostgreSQL has drawn on memory_mib");
  for (std::uint64_t granted = 0; !stop.stop_requested(); sem_wait(&ledger_.changed)) {
    const std::uint64_t drawn = ledger_.drawn_bytes;
    const std::uint64_t wanted = drawn == 0 ? 0 : drawn + (memory::Limit() / kStepsPerLimit);
    if (drawn <= granted && granted <= wanted) continue;
    // What no large work has may be the very answer that a backend is about to take off its hands.
    if (wanted > granted) std::ignore = MakeRoom(wanted - granted);
    memory::SetHeldElsewhere(wanted);
    gauge.Set(static_cast<double>(wanted));
    ledger_.granted_bytes = granted = wanted;
  }
}

}  // namespace shellcube::gateway
