// Tells the controller when the gateway's files hold nothing that an erasure has removed, having
// first wiped what PostgreSQL keeps of deleted shared rows, in its tables and in its log of
// changes.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <cstdint>
#include <memory>

#include "gateway/postgres/shared_indexes.h"
#include "gateway/view_keeper.h"
#include "net/rpc.h"

namespace shellcube::gateway {

// How far PostgreSQL has come. Thread-safety: any thread.
struct ErasureProgress {
  std::atomic<std::uint64_t> known = 0;  // The last version known to have removed facts.
  std::atomic<std::uint64_t> shown = 0;  // The last whose shared rows have been deleted.
  // PostgreSQL's transaction that deleted rows which an open snapshot may still read, or 0.
  std::atomic<std::uint32_t> awaited_deletion = 0;
  std::atomic<bool> awaits_indexes = false;
};

// It works on a thread of its own, since a checkpoint may take long.
class Purge {
 public:
  // Requires: `network` isn't listening yet, and `views` outlives the result.
  static std::shared_ptr<Purge> Serve(net::Network& network, std::uint16_t port,
                                      const ViewKeeper& views,
                                      std::shared_ptr<ErasureProgress> progress);

  Purge(std::uint16_t port, const ViewKeeper& views, std::shared_ptr<ErasureProgress> progress)
      : port_(port), views_(views), progress_(std::move(progress)) {}

 private:
  Status Complete(std::uint64_t erasure);

  const std::uint16_t port_;
  const ViewKeeper& views_;
  const std::shared_ptr<ErasureProgress> progress_;
  std::uint64_t begun_ = 0;
  std::uint64_t completed_ = 0;
  SharedIndexes indexes_;
  asio::thread_pool thread_{1};
};

}  // namespace shellcube::gateway
