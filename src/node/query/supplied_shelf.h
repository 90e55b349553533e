// This node's part of the rows that gateways supply, such as saved cohorts: see docs/joins.md. They
// are kept only in memory, and fetched again when they are gone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "net/rpc.h"
#include "node/workers.h"
#include "proto/supply.pb.h"
#include "query/slice.h"

namespace shellcube::node {

class SuppliedShelf;

// The rows of one name for one slice. Thread-safety: any thread.
class SuppliedSlice {
 public:
  SuppliedSlice(SuppliedShelf& shelf, SliceId id, std::uint64_t version)
      : shelf_(shelf), id_(id), version_(version) {}

  // Null if there are none. Requires: the shelf has handed it out, and still lives.
  Result<std::shared_ptr<const query::Slice>> Open();

 private:
  friend class SuppliedShelf;

  SuppliedShelf& shelf_;
  const SliceId id_;
  const std::uint64_t version_;  // Of the scan that first asked for it.
  std::mutex fetching_;
  std::vector<std::shared_ptr<const fragment::Run>> runs_;  // Constant once it is fetched.
  std::atomic<bool> is_fetched_ = false;

  // The shelf's mutex guards these.
  std::shared_ptr<const query::Slice> opened_;  // It takes several times the runs' bytes.
  std::uint64_t run_bytes_ = 0;
  std::uint64_t opened_bytes_ = 0;
  std::chrono::steady_clock::time_point used_;
};

using SuppliedSlices =
    absl::flat_hash_map<std::pair<std::string, SliceId>, std::shared_ptr<SuppliedSlice>>;

// Thread-safety: any thread. No method waits, but Stop.
class SuppliedShelf {
 public:
  using Callback = std::function<void(Result<SuppliedSlices>)>;

  // Beyond `most_bytes`, it holds only what scans are using. Requires: `network` stops before this
  // goes.
  SuppliedShelf(net::Network& network, std::size_t threads, std::uint64_t most_bytes)
      : network_(network),
        most_bytes_(most_bytes),
        fetchers_(std::make_unique<Workers>("supplied", threads + 1, Priority::kNormal)) {}

  // Calls `done` once, on any thread, with the rows of each of the supplier's names for each slice.
  // Requires: `cancelled` lives as long as `done`.
  void Collect(const pb::Supplier& supplier, std::span<const SliceId> slices,
               const std::atomic<bool>& cancelled, Callback done);

  // Waits for the fetches that are running, and calls nothing afterwards.
  void Stop() { fetchers_.reset(); }

  // Drops all that was fetched for an earlier version, now and from now on.
  void ForgetBefore(std::uint64_t version);
  // Drops what no scan has used for a while.
  void Sweep();
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  friend class SuppliedSlice;
  struct Collection;

  void Fill(Collection& collection, const std::string& name, SuppliedSlice& slice);
  Status Fetch(const std::string& gateway, const std::string& name, SuppliedSlice& slice);
  void KeepOpened(SuppliedSlice& slice, const std::shared_ptr<const query::Slice>& opened);
  // These require that the mutex is held.
  [[nodiscard]] std::uint64_t Total() const;
  void Shrink();

  net::Network& network_;
  const std::uint64_t most_bytes_;
  mutable std::mutex mutex_;
  SuppliedSlices kept_;
  std::uint64_t oldest_version_ = 0;
  // One more than the node's threads, since they also wait for gateways.
  std::unique_ptr<Workers> fetchers_;
};

}  // namespace shellcube::node
