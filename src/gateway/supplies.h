// The rows that this gateway's backends have supplied, such as saved cohorts. Nodes fetch their own
// slices' rows from here: see docs/internals/joins.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "gateway/reply_window.h"
#include "gateway/supply_file.h"
#include "gateway/view_keeper.h"

namespace asio {
class thread_pool;
}  // namespace asio

namespace shellcube::gateway {

// Thread-safety: any thread.
class Supplies {
 public:
  struct Options {
    std::filesystem::path folder;
    std::size_t threads = 1;
    std::uint64_t memory_bytes = 0;  // The gateway's.
  };

  // What one backend is sending, and has been promised, at one version. Thread-safety: one thread.
  struct Claims {
    absl::flat_hash_map<std::uint64_t, SupplyFile> uploads;
    absl::flat_hash_map<std::uint64_t, std::shared_ptr<const SupplyFile>> held;
  };

  // Requires: `network` isn't listening yet, and stops before this or `views` goes.
  Supplies(net::Network& network, const ViewKeeper& views, const Options& options);
  ~Supplies();

  // It may wait for the disk.
  Result<pb::SupplyReply> Serve(const View& view, const pb::SupplyRequest& request, Claims& claims);

 private:
  using Clock = std::chrono::steady_clock;
  using FilePtr = std::shared_ptr<const SupplyFile>;

  struct Kept {
    std::string name;
    std::string summary;
    FilePtr file;
    std::uint64_t version = 0;  // At which it was read.
    Clock::time_point used;
  };

  pb::SupplyReply Find(const std::string& key, FilePtr& held);
  void Answer(const pb::FetchSuppliedRequest& request, net::Call& call);
  void Sweep();

  net::Network& network_;
  const ViewKeeper& views_;
  const Options options_;
  ReplyWindow window_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, Kept> by_key_;
  absl::flat_hash_map<std::string, std::weak_ptr<const SupplyFile>> by_name_;
  const std::unique_ptr<asio::thread_pool> readers_;
};

}  // namespace shellcube::gateway
