// This node's part of the rows that gateways supply, such as saved cohorts: see
// docs/internals/joins.md. They are kept only in memory, and fetched again when they are gone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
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
  SuppliedSlice(SuppliedShelf& shelf, SliceId id, const pb::Supplier& supplier)
      : shelf_(shelf), id_(id), version_(supplier.version()), gateway_(supplier.address()) {}

  // Null if there are none. Requires: the shelf has handed it out, and still lives.
  Result<std::shared_ptr<const query::Slice>> Open();

 private:
  friend class SuppliedShelf;

  SuppliedShelf& shelf_;
  const SliceId id_;
  const std::uint64_t version_;  // Of the scan that first asked for it.
  const std::string gateway_;    // Likewise. Only its scans wait for it to be fetched.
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
      : network_(network), threads_(threads), most_bytes_(most_bytes) {}

  // Calls `done` once, on any thread, with the rows of each of the supplier's names for each slice.
  // Requires: `cancelled` lives as long as `done`.
  void Collect(const pb::Supplier& supplier, std::span<const SliceId> slices,
               const std::atomic<bool>& cancelled, Callback done);

  // Waits for the fetches that are running, and calls nothing afterwards.
  void Stop() { fetchers_.clear(); }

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
  const std::size_t threads_;
  const std::uint64_t most_bytes_;
  mutable std::mutex mutex_;
  SuppliedSlices kept_;
  std::uint64_t oldest_version_ = 0;
  // By gateway, so that one that is silent holds up only its own statements.
  std::map<std::string, Workers> fetchers_;
};

}  // namespace shellcube::node
