// Nodes in this process, with real sockets and with disks in memory.
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <format>
#include <future>
#include <memory>
#include <vector>

#include "cluster/transfer/files.h"
#include "cluster/witness/quorum.h"
#include "net/test_authority.h"
#include "node/storage/storage_service.h"
#include "store/forgetful_file_system.h"

namespace shellcube::node {

class StorageNode {
 public:
  StorageNode(std::string name, net::Credentials credentials, std::uint64_t memory_bytes)
      : name_(std::move(name)), credentials_(std::move(credentials)), memory_bytes_(memory_bytes) {
    Start();
  }
  StorageNode(const StorageNode&) = delete;
  StorageNode& operator=(const StorageNode&) = delete;
  ~StorageNode() { Kill(); }

  void Start() {
    network_ = net::Network::Create(credentials_, 1).value();
    store_ =
        std::make_unique<store::Store>(std::vector<std::filesystem::path>{"a", "b"}, "me", disks);
    service_ = std::make_unique<StorageService>(
        *network_, *store_,
        StorageOptions{.name = name_,
                       .threads = 1,
                       .memory_bytes = memory_bytes_,
                       .describe_cpu =
                           [this](pb::NodeStatus& status) {
                             if (!is_starved) return;
                             status.set_starved_ms(1'000'000);
                             ++starved_answers;
                           },
                       .on_clean = [this](std::uint64_t) { holds_clean_up.wait(true); }});
    network_->Handle<pb::WitnessRequest>({net::Role::kAdmin},
                                         [this](const auto& request, const auto& call) {
                                           witness_.OnSynced(request.root());
                                           witness_.OnCaughtUp();
                                           call->Respond(witness_.Answer(request));
                                         });
    network_->Listen(address).value();
    address = std::format("127.0.0.1:{}", network_->port());
  }

  // It loses power too.
  void Kill() {
    resume_.reset();
    network_->Stop();
    service_.reset();
    disks.LosePower(0);
  }

  // Its sockets stay open, and nothing answers, until Kill.
  void Pause() {
    resume_.emplace();
    std::promise<void> paused;
    network_->After({}, [&paused, resumed = resume_->get_future().share()] {
      paused.set_value();
      resumed.wait();
    });
    paused.get_future().wait();
  }

  [[nodiscard]] const net::Credentials& credentials() const { return credentials_; }
  store::Store& store() { return *store_; }
  [[nodiscard]] pb::NodeStatus status() const { return service_->Describe(); }

  std::string address = "127.0.0.1:0";
  store::ForgetfulFileSystem disks;
  std::atomic<bool> holds_clean_up = false;  // Its orders wait until it is cleared, and notified.
  std::atomic<bool> is_starved = false;      // It only says so.
  std::atomic<int> starved_answers = 0;

 private:
  std::string name_;
  net::Credentials credentials_;
  std::uint64_t memory_bytes_;
  cluster::WitnessMemory witness_{{}, 1};  // It never forgets. Only the network's thread uses it.
  std::optional<std::promise<void>> resume_;
  std::unique_ptr<net::Network> network_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<StorageService> service_;
};

class StorageNodes {
 public:
  explicit StorageNodes(std::uint32_t count = 5, std::uint64_t memory_bytes = 1 << 30) {
    spdlog::set_level(spdlog::level::off);
    const net::Credentials credentials = authority.Issue("node", "node");
    for (std::uint32_t id = 0; id < count; ++id) {
      pb::Node& node = *nodes.Add();
      node.set_id(id);
      node.set_name(std::format("node-{}", id));
      node.set_address(
          members_
              .emplace_back(std::make_unique<StorageNode>(node.name(), credentials, memory_bytes))
              ->address);
    }
  }

  StorageNode& operator[](std::size_t id) { return *members_[id]; }

  // With three neighbours as homes, starting from the node numbered `id`.
  [[nodiscard]] pb::Shard NewShard(pb::ShardKind kind, std::uint32_t id) const {
    pb::Shard shard;
    *shard.mutable_key() = store::ShardName{1, static_cast<std::uint32_t>(kind), id}.Key();
    for (int home = 0; home < cluster::kCopies; ++home) shard.add_homes((id + home) % nodes.size());
    return shard;
  }

  net::TestAuthority authority;
  std::unique_ptr<net::Network> admin = authority.Join("admin");
  cluster::Nodes nodes;

 private:
  std::vector<std::unique_ptr<StorageNode>> members_;
};

}  // namespace shellcube::node
