#include "cluster/transfer/peers.h"

#include <algorithm>
#include <format>
#include <set>
#include <utility>

#include "cluster/placement/reach.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/scout.h"
#include "proto/build.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The first probe goes out after this, and once one has been open so long a neighbour is asked to
// try too. Its connection is usually open already, so it needs less patience.
constexpr std::chrono::milliseconds kUntilDoubt = 1s;
constexpr std::chrono::milliseconds kNeighboursPatience = 3s;
// Each later probe goes out after this fraction of the time that it then has to be answered in.
constexpr int kProbesPerSilence = 3;

// Once two thirds of the nodes have answered, the rest get twice as long again, or this. A paused
// node or a lost rack would otherwise add the whole silence to every build.
constexpr auto kLeastGrace = 1500ms;

// A starved node is waited for this fraction of the work so far, which giving it up may waste.
constexpr int kWorkPerPatience = 6;
constexpr auto kLeastPatience = 200ms;

// What a builder spills at a time.
constexpr std::uint64_t kLeastRoomBytes = 32 << 20;

bool Works(const pb::DiskStatus& disk) { return disk.failure().empty(); }
bool HasRoom(const pb::DiskStatus& disk) {
  return Works(disk) && disk.free_bytes() >= kLeastRoomBytes;
}

}  // namespace

std::chrono::milliseconds Peers::Haste::Patience() const {
  if (!has_few_nodes) return std::chrono::milliseconds::max();
  return std::max(
      kLeastPatience,
      std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - began) / kWorkPerPatience);
}

bool Peers::Haste::FindsSlow(const pb::NodeStatus& status) const {
  return status.is_slow() || std::cmp_greater(status.starved_ms(), Patience().count());
}

struct Peers::Watch : std::enable_shared_from_this<Watch> {
  enum class Verdict : std::uint8_t { kNone, kSilent, kSilentToOthersToo, kSlow };

  Watch(net::Network& network, pb::Node node, std::optional<net::Peer> neighbour,
        std::chrono::milliseconds silence, Haste haste)
      : network(network),
        node(std::move(node)),
        neighbour(std::move(neighbour)),
        silence(silence),
        haste(haste) {}

  void Schedule(std::chrono::milliseconds delay) {
    network.After(std::min(delay, haste.Patience() / 2),
                  [self = shared_from_this()] { self->Probe(); });
  }

  void Probe() {
    {
      const std::scoped_lock lock(mutex);
      probing = !open.empty();
      if (!probing) return;
    }
    if (neighbour) Doubt(ended_probes);
    network.Send<pb::NodeStatus>(
        net::NodeAt(node.address(), node.id()), pb::NodeStatusRequest(), {}, silence,
        [self = shared_from_this()](const auto& reply) {
          ++self->ended_probes;
          if (!reply) self->GiveUp(Verdict::kSilent);
          if (reply && self->haste.FindsSlow(reply->message) && !self->node.is_slow()) {
            self->GiveUp(Verdict::kSlow);
          }
          self->Schedule(self->silence / kProbesPerSilence);
        });
  }

  // Asks the neighbour, again and again, for as long as that probe is open.
  void Doubt(std::uint64_t probe) {
    network.After(kUntilDoubt, [self = shared_from_this(), probe] {
      if (self->ended_probes != probe) return;
      pb::ReachRequest request;
      *request.add_nodes() = self->node;
      request.set_timeout_ms(kNeighboursPatience.count());
      self->network.Send<pb::Reach>(*self->neighbour, request, {},
                                    kNeighboursPatience + kUntilDoubt,
                                    [self, probe](const auto& reply) {
                                      if (self->ended_probes != probe) return;
                                      if (reply && !reply->message.silent().empty())
                                        self->GiveUp(Verdict::kSilentToOthersToo);
                                      self->Doubt(probe);
                                    });
    });
  }

  void GiveUp(Verdict why) {
    std::vector<std::function<void()>> abandoned;
    std::unique_lock lock(mutex);
    if (why == Verdict::kSlow && is_borne_with) return;
    verdict = why;
    absl::erase_if(open, [&](const auto& ticketed) {
      const Request& request = ticketed.second;
      if (why == Verdict::kSlow && !request.needs_speed) return false;
      if (request.cancel) abandoned.push_back(request.cancel);
      return true;
    });
    lock.unlock();
    for (const auto& cancel : abandoned) cancel();
  }

  struct Request {
    bool needs_speed = false;
    std::function<void()> cancel;
  };

  net::Network& network;
  const pb::Node node;
  const std::optional<net::Peer> neighbour;
  const std::chrono::milliseconds silence;
  const Haste haste;
  std::atomic<bool> suspect = false;
  std::atomic<Verdict> verdict = Verdict::kNone;  // The last.
  std::atomic<std::uint64_t> ended_probes = 0;

  std::mutex mutex;
  absl::flat_hash_map<std::uint64_t, Request> open;
  std::uint64_t tickets = 0;
  bool probing = false;
  bool is_borne_with = false;
};

Peers::Peers(net::Network& network, Nodes nodes)
    : network_(network),
      nodes_(std::move(nodes)),
      silence_(SilenceAmong(nodes_.size())),
      haste_{nodes_.size() < kManyNodes} {
  for (const pb::Node& node : nodes_) by_id_[node.id()] = &node;
}

Peers::~Peers() = default;

const pb::Node* Peers::Find(std::uint32_t node) const {
  const auto found = by_id_.find(node);
  return found == by_id_.end() ? nullptr : found->second;
}

bool Peers::IsSlow(std::uint32_t node) const {
  const pb::Node* known = Find(node);
  return known != nullptr && known->is_slow();
}

bool Peers::IsHopeless(std::uint32_t node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = watches_.find(node);
  return found != watches_.end() && found->second->verdict > Watch::Verdict::kSilent;
}

bool Peers::WasOnlySlow(std::uint32_t node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = watches_.find(node);
  return found != watches_.end() && found->second->verdict == Watch::Verdict::kSlow;
}

void Peers::BearWith(std::uint32_t node) {
  if (const auto watch = WatchOf(node)) {
    const std::scoped_lock lock(watch->mutex);
    watch->is_borne_with = true;
  }
}

bool Peers::Suspect(std::uint32_t node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = watches_.find(node);
  return found != watches_.end() && found->second->suspect;
}

std::shared_ptr<Peers::Watch> Peers::WatchOf(std::uint32_t node) {
  const pb::Node* known = Find(node);
  if (known == nullptr) return nullptr;
  const std::scoped_lock lock(mutex_);
  auto& watch = watches_[node];
  if (watch) return watch;
  std::optional<net::Peer> neighbour;
  if (silence_ > 2 * kUntilDoubt + kNeighboursPatience) {
    // Everybody asks the same one, which remembers.
    if (const pb::Node* next = NeighbourOf(nodes_, node))
      neighbour = net::NodeAt(next->address(), next->id());
  }
  return watch = std::make_shared<Watch>(network_, *known, std::move(neighbour), silence_, haste_);
}

Error Peers::Unknown(std::uint32_t node) {
  return Fail(code::kUnavailable, std::format("node {} is not available", node)).error();
}

bool Peers::IsPartOfBuild(const google::protobuf::Message& request) {
  return request.GetDescriptor() == pb::StageChunksRequest::descriptor() ||
         request.GetDescriptor() == pb::BuildRequest::descriptor();
}

std::uint64_t Peers::Open(const std::shared_ptr<Watch>& watch, bool needs_speed) {
  const std::scoped_lock lock(watch->mutex);
  if (!std::exchange(watch->probing, true)) watch->Schedule(kUntilDoubt);
  watch->open[++watch->tickets].needs_speed = needs_speed;
  return watch->tickets;
}

void Peers::Attach(Watch& watch, std::uint64_t ticket, std::function<void()> cancel) {
  std::unique_lock lock(watch.mutex);
  if (const auto found = watch.open.find(ticket); found != watch.open.end()) {
    found->second.cancel = std::move(cancel);
    return;
  }
  lock.unlock();
  cancel();  // The node was given up meanwhile, or else it has answered and this does nothing.
}

void Peers::Close(Watch& watch, std::uint64_t ticket, Error* error) {
  std::unique_lock lock(watch.mutex);
  const bool given_up = watch.open.erase(ticket) == 0;
  const char* why =
      watch.verdict == Watch::Verdict::kSlow ? "it has become very slow" : "it stopped answering";
  lock.unlock();
  if (error != nullptr) {
    if (given_up) *error = Fail(code::kUnavailable, why).error();
    if (error->Is(code::kCancelled)) return;
    error->cause = std::format("{}: {}", watch.node.name(), error->cause);
  }
  watch.suspect = error != nullptr && error->Is(code::kUnavailable);
}

std::set<std::uint32_t> Peers::CutOffAmong(const std::vector<std::uint32_t>& nodes) {
  if (nodes.size() <= kCopies) return {};
  std::vector<const pb::Node*> records;
  for (const std::uint32_t node : nodes) records.push_back(Find(node));
  const std::vector<std::uint32_t> order = RacksInTurn(records);
  std::vector<Link> links;
  for (std::size_t index = 0; index < order.size(); ++index) {
    for (const std::uint32_t other : NodesToCall(order, index))
      links.emplace_back(order[index], other);
  }
  return CutOffNodes(BrokenAmong(*this, links), nodes.size() - kCopies);
}

Nodes Peers::Answering() {
  Replies<pb::NodeStatus> replies(*this);
  for (const pb::Node& node : nodes_)
    replies.Send(node.id(), pb::NodeStatusRequest(), {}, silence_);
  std::set<std::uint32_t> chosen;
  std::set<std::uint32_t> quick;
  std::set<std::uint32_t> late;
  for (const pb::Node& node : nodes_) late.insert(node.id());
  std::vector<std::uint32_t> full;
  absl::flat_hash_map<std::uint32_t, double> paces;
  const Clock::time_point began = Clock::now();
  Clock::time_point deadline = began + silence_ + 1s;
  while (const auto arrival =
             replies.Next(std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()))) {
    late.erase(arrival->node);
    if (!arrival->reply) continue;
    paces[arrival->node] = arrival->reply->message.build_pace();
    const auto& disks = arrival->reply->message.disks();
    if (std::ranges::none_of(disks, Works)) continue;
    chosen.insert(arrival->node);
    if (!haste_.FindsSlow(arrival->reply->message)) quick.insert(arrival->node);
    if (std::ranges::none_of(disks, HasRoom)) full.push_back(arrival->node);
    if (chosen.size() == std::max<std::size_t>(nodes_.size() * 2 / 3, kCopies)) {
      deadline = std::min(deadline, Clock::now() + std::max<Clock::duration>(
                                                       2 * (Clock::now() - began), kLeastGrace));
    }
  }
  for (const std::uint32_t node : CutOffAmong({quick.begin(), quick.end()})) chosen.erase(node);
  // A full node can still be read, and with three left out a build's input might have no holder.
  for (const std::uint32_t node : full) {
    if (chosen.size() > kCopies && nodes_.size() - chosen.size() < kCopies - 1) chosen.erase(node);
  }
  if (chosen.size() < kCopies) late.clear();
  Nodes answering;
  for (const pb::Node& node : nodes_) {
    if (!chosen.contains(node.id()) && !late.contains(node.id())) continue;
    pb::Node& added = *answering.Add() = node;
    added.set_is_slow(!quick.contains(node.id()));
    added.set_build_pace(paces[node.id()]);
  }
  return answering;
}

}  // namespace shellcube::cluster
