// Tells the controller when the gateway's files hold nothing that an erasure has removed, having
// first wiped what PostgreSQL keeps of deleted shared rows, in its tables and in its log of
// changes.
#pragma once

#include <absl/base/thread_annotations.h>

#include <asio/thread_pool.hpp>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/runtime/config.h"
#include "gateway/postgres/orphan_files.h"
#include "gateway/postgres/shared_indexes.h"
#include "gateway/view_keeper.h"
#include "net/rpc.h"
#include "proto/sessions.pb.h"

namespace shellcube::gateway {

// How far PostgreSQL has come. Thread-safety: any thread.
struct ErasureProgress {
  std::atomic<std::uint64_t> known = 0;  // The last version known to have removed facts.
  std::atomic<std::uint64_t> shown = 0;  // The last whose shared rows have been deleted.
  // PostgreSQL's transaction that deleted rows which an open snapshot may still read, or 0.
  std::atomic<std::uint32_t> awaited_deletion = 0;
  std::atomic<std::uint32_t> awaited_writer = 0;  // See OrphanFiles::awaited.
  std::atomic<bool> awaits_indexes = false;
};

// It works on a thread of its own, since a checkpoint may take long.
class Purge {
 public:
  // Requires: `network` isn't listening yet, and `views` outlives the result.
  static std::shared_ptr<Purge> Serve(net::Network& network, const cluster::Member& self,
                                      const ViewKeeper& views,
                                      std::shared_ptr<ErasureProgress> progress);

  Purge(const cluster::Member& self, const ViewKeeper& views,
        std::shared_ptr<ErasureProgress> progress);

 private:
  // Makes an attempt first, unless one is under way or none is needed.
  void Answer(std::uint64_t erasure, const std::shared_ptr<net::Call>& call);
  Status Complete(std::uint64_t erasure);
  Status Wipe(PostgresSession& session, std::uint64_t erasure);

  const std::uint16_t port_;
  const std::filesystem::path record_;  // Among PostgreSQL's files, so that it goes back with them.
  const ViewKeeper& views_;
  const std::shared_ptr<ErasureProgress> progress_;

  std::mutex mutex_;
  pb::GatewayPurge report_ ABSL_GUARDED_BY(mutex_);
  bool is_working_ ABSL_GUARDED_BY(mutex_) = false;

  std::uint64_t begun_ = 0;
  std::string last_log_file_;  // That may hold what `begun_` removed. Empty until it is wiped.
  SharedIndexes indexes_;
  OrphanFiles orphans_;
  asio::thread_pool thread_{1};
};

}  // namespace shellcube::gateway
