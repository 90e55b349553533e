// A node's place in the tree of cluster/transfer/relay.h.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file_digest.h"
#include "net/rpc.h"
#include "node/workers.h"
#include "proto/relay.pb.h"

namespace shellcube::node {

// Fetches a file once for all who ask, and keeps it in memory for some seconds. It refuses what
// would pass `memory_bytes`, and callers then go round it.
class FileRelay {
 public:
  // Requires: `network` isn't listening yet, and stops before this goes.
  FileRelay(net::Network& network, std::uint64_t memory_bytes);

 private:
  using Calls = std::vector<std::shared_ptr<net::Call>>;
  struct Entry {
    std::optional<Bytes> bytes;
    Calls waiting;
  };

  void Serve(pb::RelayFileRequest request, std::shared_ptr<net::Call> call);
  Result<Bytes> Fetch(const pb::RelayFileRequest& request);
  void Answer(const pb::File& file, const Result<Bytes>& bytes);
  // Each returns the calls that were waiting.
  Calls Keep(const pb::File& file, const Bytes& bytes);
  Calls Forget(const pb::File& file);

  net::Network& network_;
  std::mutex mutex_;
  std::uint64_t free_bytes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Digest, Entry> files_ ABSL_GUARDED_BY(mutex_);
  Workers fetches_;
};

}  // namespace shellcube::node
