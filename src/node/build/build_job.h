// What building runs and building cube files have in common.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <string>
#include <vector>

#include "base/file_digest.h"
#include "cluster/transfer/files.h"
#include "fragment/run.h"
#include "node/build/build_gate.h"
#include "node/build/staging.h"
#include "node/workers.h"
#include "proto/build.pb.h"
#include "store/store.h"

namespace shellcube::node {

struct BuildResources {
  std::string node;  // Its name.
  store::Store& store;
  Workers& writes;
  Staging& staging;
  BuildGate& gate;
  std::size_t threads = 1;
};

// One BuildRequest, being served. Thread-safety: any thread.
class BuildJob {
 public:
  // Requires: the arguments outlive it.
  BuildJob(const BuildResources& resources, net::Network& network, const pb::BuildRequest& request,
           const std::atomic<bool>& cancelled);

  [[nodiscard]] const pb::BuildRequest& request() const { return request_; }
  [[nodiscard]] BuildGate& gate() const { return resources_.gate; }
  [[nodiscard]] std::size_t threads() const { return resources_.threads; }
  [[nodiscard]] const std::atomic<bool>& cancelled() const { return cancelled_; }
  cluster::Peers& peers() { return files_.peers(); }

  // An error once the caller has gone, or a file couldn't be stored.
  [[nodiscard]] Status Continue() const;

  [[nodiscard]] Result<std::vector<Chunk>> Staged(const pb::BuildTask& task) const;
  // The same for a fragment of learned cuboids.
  [[nodiscard]] Result<CellPool::Lists> Pooled(const pb::BuildTask& task) const;
  void ForgetPooled(const pb::BuildTask& task) const;

  // A verified copy in memory, which no fault of a disk can alter. From another node if need be.
  Result<Bytes> Fetch(const pb::File& file);

  // The same, for a file that every builder wants at once.
  Result<Bytes> FetchRelayed(const pb::File& file);

  // What `read` finds in a few sections of a run. The rest stays on the disk, unless this node has
  // no sound copy. Requires: `read` owns what it uses, since a disk that hangs may keep it.
  template <class T>
  Result<T> Skim(const pb::File& file, const std::function<Result<T>(const fragment::Run&)>& read,
                 store::Pages pages = store::Pages::kOnlyTouched) {
    const auto open_and_read = [read](Bytes bytes) -> Result<T> {
      const auto run = SC_TRY(fragment::Run::Open(std::move(bytes)));
      return read(*run);
    };
    const auto found = std::make_shared<T>();
    const auto keep = [open_and_read, found](Bytes bytes) -> Status {
      *found = SC_TRY(open_and_read(std::move(bytes)));
      return {};
    };
    if (resources_.store.Skim(file, pages, keep)) return std::move(*found);
    return open_and_read(SC_TRY(Fetch(file)));
  }

  // Starts to sync a file on three nodes, after waiting if too many are on their way.
  // Requires: `target` and the job outlive the result.
  std::future<Result<pb::File>> Store(const pb::BuildTarget& target, std::string bytes,
                                      std::uint64_t rows, std::int32_t period = 0);

 private:
  [[nodiscard]] CellPool::Key PoolKeyOf(const pb::BuildTask& task) const;

  const BuildResources& resources_;
  net::Network& network_;
  const pb::BuildRequest& request_;
  const std::atomic<bool>& cancelled_;
  const absl::flat_hash_set<std::uint64_t> feeds_;
  cluster::Files files_;
  std::counting_semaphore<> store_slots_;
  mutable std::mutex mutex_;
  Status stored_;
};

// Each requires a request whose tasks all have a target, of its kind.
Result<pb::BuildResponse> BuildSlices(BuildJob& job);
Result<pb::BuildResponse> ScanSlices(BuildJob& job);
Result<pb::BuildResponse> BuildCubeFragments(BuildJob& job);

}  // namespace shellcube::node
