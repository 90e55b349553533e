#include "node/node.h"

#include <algorithm>
#include <format>
#include <functional>
#include <string>

#include "node/storage/upkeep.h"

namespace shellcube::node {

Node::Node(const cluster::Config& config, const cluster::Member& self, net::Network& network,
           store::FileSystem& file_system, int threads, std::uint64_t memory_bytes)
    : network_(network),
      store_(self.disks, std::format("{}-of-{}", self.name, config.id), file_system,
             config.folder / "run"),
      queries_(network, cluster::SourceAt(self.Address(), NodeId{self.id}), store_, threads,
               memory_bytes),
      storage_(network, store_,
               {.name = self.name,
                .id = self.id,
                .threads = static_cast<std::size_t>(threads),
                .memory_bytes = memory_bytes / 2,
                .caught_up = [this] { return witness_->caught_up(); },
                .may_clean =
                    [this](std::uint64_t incarnation) { return witness_->MayClean(incarnation); },
                .published = [this] { return witness_->Published(); },
                .describe_cpu = [this](pb::NodeStatus& status) { trial_->Describe(status); },
                .on_clean = std::bind_front(&QueryService::ForgetErased, &queries_)}) {
  trial_.emplace(storage_);
  const auto neighbours =
      std::ranges::count(config.WithRole(net::Role::kNode), self.host, &cluster::Member::host);
  upkeep_ = StartUpkeep(store_, {.nodes_on_machine = static_cast<std::size_t>(neighbours),
                                 .limit_bytes = memory_bytes});
  // It may find that a disk is gone, which the services must be there to hear.
  witness_.emplace(config, network, self, std::bind_front(&store::Store::ConfirmDisk, &store_),
                   std::bind_front(&store::Store::ReleaseReserve, &store_));
}

Node::~Node() {
  network_.Stop();
  witness_.reset();
  trial_.reset();
}

Status Node::Health() const {
  const pb::NodeStatus status = store_.Describe();
  if (!std::ranges::contains(status.disks(), "", &pb::DiskStatus::failure)) {
    return Fail(code::kIo, "the node has no working disk", "See its log for each disk's failure.");
  }
  if (!witness_->caught_up()) return Fail(code::kUnavailable, std::string(cluster::kYetToCatchUp));
  return {};
}

}  // namespace shellcube::node
