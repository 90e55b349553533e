// The requests of node.proto and build.proto: all that a node serves but queries and witnessing.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "net/rpc.h"
#include "node/build/build_gate.h"
#include "node/build/build_job.h"
#include "node/build/staging.h"
#include "node/storage/file_relay.h"
#include "node/storage/state_room.h"
#include "node/workers.h"
#include "store/store.h"

namespace shellcube::node {

struct StorageOptions {
  std::string name;
  std::uint32_t id = 0;
  std::size_t threads = 1;         // The node's share of its machine's cores.
  std::uint64_t memory_bytes = 0;  // For staging and building.
  std::function<bool()> caught_up = [] { return true; };
  // See Witness::MayClean.
  std::function<bool(std::uint64_t)> may_clean = [](std::uint64_t) { return true; };
  StateRoom::Published published = [] { return std::nullopt; };
  std::function<void(pb::NodeStatus&)> describe_cpu = [](pb::NodeStatus&) {};
  // Told, with each order to clean, the last version that removed facts for good.
  std::function<void(std::uint64_t)> on_clean = [](std::uint64_t /*version*/) {};
};

class StorageService {
 public:
  // Requires: `network` isn't listening yet, and stops before this goes.
  StorageService(net::Network& network, store::Store& store, StorageOptions options);

  // Never waits for a disk. Thread-safety: any thread.
  [[nodiscard]] pb::NodeStatus Describe() const;
  [[nodiscard]] bool is_staging() const { return staging_.bytes() > 0; }
  // By the controller's verdict.
  [[nodiscard]] bool is_slow() const {
    return std::chrono::steady_clock::now() < slow_until_.load();
  }
  // The controller's too, or zero until it has given one.
  [[nodiscard]] std::chrono::microseconds trial_limit() const { return trial_limit_; }
  // See StateRoom.
  [[nodiscard]] bool HasStateInMemory(const Digest& file) const {
    return states_.Read(file).has_value();
  }

 private:
  void ServeFiles();
  void ServeBuilds();
  Status Put(const pb::PutFileRequest& request, const Bytes& bytes);
  Status Copy(const pb::CopyFileRequest& request);
  Result<net::Reply<pb::FilePart>> ReadPart(const pb::GetPartRequest& request);
  // Keeps the process's background share in step with its queries, while `gauge` lasts.
  Result<pb::BuildResponse> Build(const pb::BuildRequest& request, const net::Call& call);

  net::Network& network_;
  store::Store& store_;
  const StorageOptions options_;
  FileRelay relay_;
  StateRoom states_;
  BuildGate gate_;
  Staging staging_;
  const BuildResources resources_;
  std::atomic<double> build_pace_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> slow_until_;
  std::atomic<std::chrono::microseconds> trial_limit_;

  // Work on one pool may wait for a pool above it, here or on another node, but never for its own.
  Workers lists_;  // These touch no disk, so one that hangs can't hide its own loss.
  Workers reads_;
  Workers commits_;  // For states, so that no commit queues behind copies and builds.
  Workers writes_;
  Workers stages_;
  Workers copies_;
  Workers builds_;
};

}  // namespace shellcube::node
