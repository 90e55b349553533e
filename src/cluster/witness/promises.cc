#include "cluster/witness/promises.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <limits>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/file.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/quorum.h"
#include "store/takeover_tag.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kUnread = std::numeric_limits<std::uint64_t>::max();
// Counting the votes ends the voting, so the command has this long to reach the other nodes.
constexpr auto kCommandsTurn = 5s;
// Every node is waited for, so one that is silent costs all of this.
constexpr auto kAskingTimeout = 2s;

std::uint32_t IdOfTakeover(const pb::Takeover& takeover) { return IdOf(takeover.root()); }

bool HasSeat(const pb::Takeover& takeover, std::uint32_t node) {
  return std::ranges::any_of(takeover.juries(), [&](const pb::Takeover::Jury& jury) {
    return std::ranges::contains(jury.nodes(), node);
  });
}

// Whether nobody has its root yet, and the witnesses that it meant to give up have published a
// version that the plan didn't know.
bool IsOutdated(net::Network& network, const pb::Takeover& takeover, const pb::Root& own) {
  std::vector<pb::Node> nodes(own.contacts().begin(), own.contacts().end());
  nodes.insert(nodes.end(), takeover.nodes().begin(), takeover.nodes().end());
  const std::uint64_t version = takeover.root().version();
  bool has_gone_on = false;
  for (const auto& reply : AskForRoots(network, nodes)) {
    if (!reply) continue;
    if (reply->version() >= version) return false;
    has_gone_on |= LastPublished(reply->root()) + store::kTakeoverLeap > version;
  }
  return has_gone_on;
}

}  // namespace

Verdict CountVotes(const pb::Takeover& takeover, std::span<const Result<pb::TakeoverVote>> votes) {
  Verdict verdict = Verdict::kAgreed;
  for (const pb::Takeover::Jury& jury : takeover.juries()) {
    int in_favour = 0;
    int against = 0;
    for (const auto& [node, vote] : std::views::zip(takeover.nodes(), votes)) {
      if (vote && std::ranges::contains(jury.nodes(), node.id())) {
        ++(vote->is_for() ? in_favour : against);
      }
    }
    const int needed = std::min(WriteQuorum(jury.nodes_size()), jury.nodes_size());
    if (jury.nodes_size() - against < needed) return Verdict::kRefused;
    if (in_favour < needed) verdict = Verdict::kOpen;
  }
  return verdict;
}

bool NeedsCatalog(int jury_size) { return jury_size <= kMostFaults; }

Verdict Conclude(net::Network& network, const pb::Takeover& takeover,
                 std::span<const Result<pb::TakeoverVote>> votes, const Enter& enter) {
  std::vector<pb::Node> voters;
  std::map<std::uint32_t, std::uint64_t> stamps;
  for (const auto& [node, vote] : std::views::zip(takeover.nodes(), votes)) {
    if (!vote) continue;
    // The cluster has gone on from a takeover, so whoever is behind must catch up as usual.
    if (vote->version() > takeover.root().version()) return Verdict::kOpen;
    voters.push_back(node);
    stamps[node.id()] = vote->stamp();
  }
  const Verdict verdict = CountVotes(takeover, votes);
  if (verdict != Verdict::kAgreed) return verdict;
  if (std::ranges::any_of(takeover.juries(), NeedsCatalog, &pb::Takeover::Jury::nodes_size) &&
      !enter(takeover)) {
    return Verdict::kOpen;
  }
  AskAll<pb::WitnessReply>(network, voters, kAskingTimeout, [&](const pb::Node& node) {
    pb::WitnessRequest order;
    order.set_takeover(true);
    order.set_boot(stamps.at(node.id()));
    *order.mutable_root() = takeover.root();
    return order;
  });
  return verdict;
}

std::vector<pb::Root> AskForPromises(net::Network& network, std::span<const pb::Node> nodes) {
  std::vector<pb::Root> roots;
  for (const auto& promises : AskAll<pb::Promises>(
           network, nodes, kAskingTimeout, [](const pb::Node&) { return pb::PromisesRequest(); })) {
    if (!promises) continue;
    for (const pb::Takeover& takeover : promises->takeovers()) roots.push_back(takeover.root());
  }
  return roots;
}

Status CheckNoPromises(net::Network& network, std::span<const pb::Node> nodes) {
  if (AskForPromises(network, nodes).empty()) return {};
  return Fail(code::kUnavailable, "a recovery is under way, or was interrupted",
              "Start the nodes that are down, or run 'shellcube recover' again.");
}

Promises::Promises(std::filesystem::path file) : file_(std::move(file)), least_version_(kUnread) {
  if (const auto read = Beyond(0); !read) spdlog::error("{}", read.error().Text());
}

void Promises::Hold(pb::Promises promises) {
  held_ = std::move(promises);
  std::uint64_t least = 0;
  for (const pb::Takeover& one : held_.takeovers()) least = std::max(least, one.root().version());
  least_version_ = least;
}

Status Promises::Read() {
  if (least_version_ != kUnread) return {};
  const std::optional<std::string> bytes = SC_TRY(ReadIfPresent(file_));
  pb::Promises stored;
  if (bytes && (!stored.ParseFromString(*bytes) || stored.format() != kFormat)) {
    return Fail(code::kCorrupt, std::format("{} is damaged, or of a later release", file_.string()),
                "Delete it once 'shellcube recover' says that there is nothing to recover.");
  }
  Hold(std::move(stored));
  return {};
}

Status Promises::Write(pb::Promises promises) {
  promises.set_format(kFormat);
  Status written = ReplaceFile(file_, promises.SerializeAsString());
  if (written) {
    Hold(std::move(promises));
  } else {  // It may have replaced the file all the same.
    least_version_ = kUnread;
    std::ignore = Read();
  }
  return written;
}

Result<pb::Promises> Promises::Beyond(std::uint64_t version) {
  const std::scoped_lock lock(mutex_);
  SC_TRY(Read());
  pb::Promises open = held_;
  erase_if(*open.mutable_takeovers(),
           [&](const pb::Takeover& one) { return one.root().version() <= version; });
  return open;
}

Result<bool> Promises::Vote(const pb::TakeoverProposal& proposal, const pb::Root& own,
                            std::uint64_t stamp) {
  const pb::Takeover& takeover = proposal.takeover();
  const std::scoped_lock lock(mutex_);
  SC_TRY(Read());
  if (std::ranges::contains(held_.takeovers(), IdOfTakeover(takeover), IdOfTakeover)) return true;
  const auto is_heard = [&](std::uint32_t id) {
    return id == 0 || std::ranges::contains(proposal.heard(), id);
  };
  if (refused_.contains(IdOfTakeover(takeover)) || (proposal.stamp() ^ stamp) >> 32U != 0 ||
      !is_heard(IdOf(own)) || !std::ranges::all_of(held_.takeovers(), is_heard, IdOfTakeover)) {
    refused_.insert(IdOfTakeover(takeover));
    return false;
  }
  pb::Promises promises = held_;
  *promises.add_takeovers() = takeover;
  SC_TRY(Write(std::move(promises)));
  settle_after_ = Clock::now() + kCommandsTurn;
  spdlog::warn(
      "the witness takes no more of this history until the recovery to version {} is "
      "settled",
      takeover.root().version());
  return true;
}

Result<bool> Promises::Vote(const pb::TakeoverVoteRequest& request, const pb::Root& own) {
  const std::scoped_lock lock(mutex_);
  SC_TRY(Read());
  if (IsVersion(own, request.version(), request.id()) ||
      std::ranges::contains(held_.takeovers(), request.id(), IdOfTakeover)) {
    return true;
  }
  refused_.insert(request.id());
  return false;
}

void Promises::Forget(const std::function<bool(const pb::Takeover&)>& is_settled) {
  if (!Read()) return;
  pb::Promises rest = held_;
  // If this fails, they are settled again.
  if (erase_if(*rest.mutable_takeovers(), is_settled) > 0) std::ignore = Write(std::move(rest));
}

void Promises::Fulfil(std::uint64_t own_version) {
  const std::scoped_lock lock(mutex_);
  Forget([&](const pb::Takeover& one) { return one.root().version() <= own_version; });
}

void Promises::Settle(net::Network& network, std::uint32_t node, const pb::Root& own,
                      const Enter& enter) {
  Fulfil(own.version());
  std::unique_lock lock(mutex_);
  if (Clock::now() < settle_after_) return;
  for (pb::Promises open = held_; pb::Takeover& takeover : *open.mutable_takeovers()) {
    // A thousand nodes may be counting, and they mustn't all connect to each other.
    erase_if(*takeover.mutable_nodes(),
             [&](const pb::Node& one) { return one.id() != node && !HasSeat(takeover, one.id()); });
    pb::TakeoverVoteRequest request;
    request.set_version(takeover.root().version());
    request.set_id(IdOfTakeover(takeover));
    lock.unlock();
    const auto votes = AskAll<pb::TakeoverVote>(network, takeover.nodes(), kAskingTimeout,
                                                [&](const pb::Node&) { return request; });
    const bool must_wait =
        CountVotes(takeover, votes) == Verdict::kAgreed && IsOutdated(network, takeover, own);
    const Verdict verdict = must_wait ? Verdict::kOpen : Conclude(network, takeover, votes, enter);
    lock.lock();
    if (verdict != Verdict::kRefused) continue;
    spdlog::warn("the recovery to version {} was refused", request.version());
    refused_.insert(request.id());
    Forget([&](const pb::Takeover& one) { return IdOfTakeover(one) == request.id(); });
  }
}

}  // namespace shellcube::cluster
