#include "node/storage/reach_service.h"

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <mutex>

#include "proto/node.pb.h"

namespace shellcube::node {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPatienceWithTheSilent{500};
constexpr std::chrono::minutes kRemembered{2};  // About a night's load.

class Prober : public std::enable_shared_from_this<Prober> {
 public:
  explicit Prober(net::Network& network) : network_(network) {}

  void Serve(const pb::ReachRequest& request, const std::shared_ptr<net::Call>& call) {
    if (request.nodes().empty()) return call->Respond(pb::Reach());
    const auto tally = std::make_shared<Tally>(request.nodes_size());
    for (const pb::Node& node : request.nodes()) {
      network_.Send<pb::NodeStatus>(
          net::NodeAt(node.address(), node.id()), pb::NodeStatusRequest(), {},
          PatienceWith(node.id(), std::chrono::milliseconds(request.timeout_ms())),
          [self = shared_from_this(), tally, call, id = node.id()](const auto& reply) {
            if (self->Note(*tally, id, reply.has_value())) call->Respond(tally->reach);
          });
    }
  }

 private:
  struct Tally {
    int open = 0;
    pb::Reach reach;
  };

  std::chrono::milliseconds PatienceWith(std::uint32_t node, std::chrono::milliseconds wanted) {
    const std::scoped_lock lock(mutex_);
    const auto found = silent_until_.find(node);
    const bool is_silent = found != silent_until_.end() && Clock::now() < found->second;
    return is_silent ? std::min(wanted, kPatienceWithTheSilent) : wanted;
  }

  // Returns whether that was the last.
  bool Note(Tally& tally, std::uint32_t node, bool answered) {
    const std::scoped_lock lock(mutex_);
    if (answered) {
      silent_until_.erase(node);
    } else {
      // Only a probe that had its full time starts the count, or a far node would never be heard.
      if (auto& until = silent_until_[node]; until < Clock::now())
        until = Clock::now() + kRemembered;
      tally.reach.add_silent(node);
    }
    return --tally.open == 0;
  }

  net::Network& network_;
  std::mutex mutex_;  // Guards each Tally too.
  absl::flat_hash_map<std::uint32_t, Clock::time_point> silent_until_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

void ServeReach(net::Network& network, std::vector<net::Role> allowed) {
  network.Handle<pb::ReachRequest>(
      std::move(allowed), std::bind_front(&Prober::Serve, std::make_shared<Prober>(network)));
}

}  // namespace shellcube::node
