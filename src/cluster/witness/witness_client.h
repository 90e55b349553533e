// Carries inquiries to the witnesses over the network.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/uptime.h"
#include "cluster/runtime/config.h"
#include "cluster/witness/quorum.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// Its cause and remedy, for an operator.
Error Explain(const pb::Fork& fork);

// Thread-safety: any thread. Own it by a shared_ptr, which open requests keep.
class WitnessClient : public std::enable_shared_from_this<WitnessClient> {
 public:
  using Callback = std::function<void(Result<RootPtr>)>;

  // The configuration's nodes are asked for a root while the witnesses are unknown or silent.
  WitnessClient(const Config& config, net::Network& network);

  void Learn(const pb::Root& root);
  void Learn(const pb::Fork& fork);
  void Dispute(const pb::Root& root);  // Later inquiries report that it is of another history.
  RootPtr Highest();
  // Whether an inquiry has been slow since the last call, so that a later root might help it.
  bool TakeWishForNews();

  // `done` gets the published root, or code::kUnavailable after `patience`.
  void Start(Inquiry::Kind kind, std::chrono::milliseconds patience, Callback done);
  // These wait, so they may not be called on a network thread.
  Result<RootPtr> Run(Inquiry::Kind kind, std::chrono::milliseconds patience);
  struct Recovery {
    RootPtr highest;
    bool rests_on_disks = false;
  };
  Result<Recovery> Recover(Inquiry::Kind kind, std::string name, std::uint64_t boot,
                           std::chrono::milliseconds patience);

  // The nodes that last answered, the latest first.
  std::vector<std::uint32_t> Responsive();
  // Of this machine, and of those whose witnesses have answered lately.
  Leads Uptimes();

 private:
  struct Errand;
  struct Target {
    std::uint32_t node;
    std::string address;
  };
  struct Timed {
    Lead lead;
    std::int64_t asked_ms;
  };
  enum class Reach : std::uint8_t { kNobody, kQuorum, kAllWitnesses, kOtherNodesToo };
  using ErrandPtr = std::shared_ptr<Errand>;
  using Lock = std::unique_lock<std::mutex>;

  ErrandPtr Start(Inquiry::Kind kind, std::string name, std::uint64_t boot,
                  std::chrono::milliseconds patience, Callback done);
  void OnReply(const ErrandPtr& errand, int round, std::uint32_t node,
               const Result<net::Reply<pb::WitnessReply>>& reply);
  void NoteUptime(const pb::WitnessReply& reply, std::int64_t asked_ms);
  void OnTick(const ErrandPtr& errand);
  void Arm(const ErrandPtr& errand, std::chrono::microseconds delay);

  // These release the lock.
  void Advance(const ErrandPtr& errand, Inquiry::Step step, Reach reach, Lock& lock);
  static void Finish(const ErrandPtr& errand, Result<RootPtr> result, Lock& lock);

  std::vector<Target> ChooseTargets(Errand& errand, Reach reach);

  net::Network& network_;
  std::vector<Target> seeds_;

  std::mutex mutex_;
  Hearsay hearsay_;
  std::vector<std::uint32_t> responsive_;
  std::map<BootId, Timed> uptimes_;
  std::chrono::microseconds usual_time_{1000};
  std::size_t next_seed_;
  bool wishes_for_news_ = false;
};

}  // namespace shellcube::cluster
