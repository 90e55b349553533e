#include "controller/survey.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "base/file_digest.h"
#include "cluster/transfer/ask_all.h"

namespace shellcube::controller {
namespace {

// A silent node holds up a round for this long. It is well under the silence that loses a node.
constexpr Millis kHeartbeatTimeout = std::chrono::seconds(2);

}  // namespace

void Survey::Refresh(const cluster::Snapshot& snapshot, bool gives_verdicts) {
  AskForStatuses(snapshot, gives_verdicts);
  Audit(snapshot);
}

void Survey::Audit(const cluster::Snapshot& snapshot) {
  const std::lock_guard auditing(audit_mutex_);
  AskForFiles(snapshot, *retired());
}

Liveness Survey::Inspect(const cluster::Snapshot& snapshot, const pb::State& retired) {
  AskForStatuses(snapshot, /*gives_verdicts=*/false);
  const std::lock_guard auditing(audit_mutex_);
  AskForFiles(snapshot, retired);
  return liveness();
}

void Survey::AskForStatuses(const cluster::Snapshot& snapshot, bool gives_verdicts) {
  const auto began = std::chrono::steady_clock::now();
  // Each answer counts as it comes, so a silent node doesn't make the others' news stale.
  cluster::AskEach<pb::NodeStatus>(
      network_, snapshot.state.nodes(), kHeartbeatTimeout,
      [&](const pb::Node& node) {
        pb::NodeStatusRequest request;
        if (!gives_verdicts) return request;
        const std::lock_guard lock(mutex_);
        const Slowness& slowness = liveness_[node.id()].slowness;
        request.set_is_slow(slowness.any());
        request.set_cpu_trial_limit_us(slowness.trial_limit_us());
        return request;
      },
      [&](std::size_t i, const Result<pb::NodeStatus>& status) {
        const pb::Node& node = snapshot.state.nodes(static_cast<int>(i));
        const bool answered = status && status->name() == node.name();
        const std::lock_guard lock(mutex_);
        if (!status && liveness_[node.id()].alive) {
          spdlog::warn("{} is silent: {}", node.name(), status.error().cause);
        }
        liveness_.OnHeartbeat(node.id(), answered ? std::optional(*status) : std::nullopt,
                              std::chrono::duration_cast<std::chrono::microseconds>(
                                  std::chrono::steady_clock::now() - began));
      });
}

void Survey::AskForFiles(const cluster::Snapshot& snapshot, const pb::State& retired) {
  Holdings holdings;
  AddHoldings(snapshot.root, snapshot.state, holdings);
  AddHoldings({}, retired, holdings);
  std::vector<pb::Node> nodes;
  absl::flat_hash_map<std::uint32_t, std::vector<Digest>> asked;
  for (const pb::Node& node : snapshot.state.nodes()) {
    const std::lock_guard lock(mutex_);
    std::vector<Digest> files = liveness_.Unverified(node.id(), holdings[node.id()]);
    if (files.empty() || !liveness_[node.id()].alive) continue;
    nodes.push_back(node);
    asked[node.id()] = std::move(files);
  }
  const auto replies =
      cluster::AskAll<pb::Inventory>(network_, nodes, kHeartbeatTimeout, [&](const pb::Node& node) {
        pb::InventoryRequest request;
        for (const Digest& file : asked[node.id()])
          *request.add_files() = FileNamed(file, holdings[node.id()][file]);
        return request;
      });
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const std::lock_guard lock(mutex_);
    if (replies[i]) liveness_.OnInventory(nodes[i].id(), asked[nodes[i].id()], *replies[i]);
  }
}

void Survey::SetRetired(pb::State retired) {
  const std::lock_guard lock(mutex_);
  retired_ = std::make_shared<pb::State>(std::move(retired));
}

std::shared_ptr<const pb::State> Survey::retired() {
  const std::lock_guard lock(mutex_);
  return retired_;
}

void Survey::OnTime(const pb::State& state, Millis elapsed) {
  const std::lock_guard lock(mutex_);
  liveness_.OnTime(state, elapsed);
}

void Survey::OnFailedCopy(std::uint32_t node, bool refused) {
  const std::lock_guard lock(mutex_);
  liveness_.OnFailedCopy(node, refused);
}

Liveness Survey::liveness() {
  const std::lock_guard lock(mutex_);
  return liveness_;
}

}  // namespace shellcube::controller
