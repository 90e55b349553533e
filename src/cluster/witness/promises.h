// A takeover's root outranks the whole history that it leaves, so none may exist until that history
// has stopped. Nodes therefore first promise to take no more of it. Their votes are final, and
// whoever counts them finds the same outcome. docs/internals/epochs.md has the reasoning.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"
#include "proto/takeover.pb.h"

namespace shellcube::cluster {

enum class Verdict : std::uint8_t { kOpen, kAgreed, kRefused };

// `votes` are those of the takeover's nodes, in order.
Verdict CountVotes(const pb::Takeover& takeover, std::span<const Result<pb::TakeoverVote>> votes);

// Whether the rest of a set of witnesses could publish, though so many of it have promised. Only
// the catalog can then stop that history, so it must have the root before any node does.
bool NeedsCatalog(int jury_size);

// Whether the catalog has the takeover's root by now. See EnterTakeover in takeover.h.
using Enter = std::function<bool(const pb::Takeover&)>;

// Counts the votes, and if it is agreed, gives its root to those that voted. It stays open if it
// needs the catalog and `enter` fails. Requires: this is no network thread.
Verdict Conclude(net::Network& network, const pb::Takeover& takeover,
                 std::span<const Result<pb::TakeoverVote>> votes, const Enter& enter);

// The roots of the takeovers that any of them is bound by. Requires: this is no network thread.
std::vector<pb::Root> AskForPromises(net::Network& network, std::span<const pb::Node> nodes);
// code::kUnavailable if there is one.
Status CheckNoPromises(net::Network& network, std::span<const pb::Node> nodes);

// One node's promises, which it keeps in a file until they are settled.
// Thread-safety: any thread, but all except is_bound may wait for the disk.
class Promises {
 public:
  explicit Promises(std::filesystem::path file);

  // Whether the node must not take a root of that version. It takes none while the file is unread.
  [[nodiscard]] bool is_bound(std::uint64_t version) const { return version < least_version_; }
  // Those that a node of that version has yet to fulfil.
  Result<pb::Promises> Beyond(std::uint64_t version);

  // Whether the node votes for it. One with no seat in a jury promises too, so that writers hear of
  // it when the juries are gone. Requires: it takes no other root than `own` meanwhile.
  Result<bool> Vote(const pb::TakeoverProposal& proposal, const pb::Root& own, std::uint64_t stamp);
  Result<bool> Vote(const pb::TakeoverVoteRequest& request, const pb::Root& own);

  // Forgets those that a node of that version has fulfilled.
  void Fulfil(std::uint64_t own_version);
  // The same, and it forgets those that are refused, and tries to conclude any whose command
  // hasn't done so in time. One that would give up more than its plan knew of is left open.
  void Settle(net::Network& network, std::uint32_t node, const pb::Root& own, const Enter& enter);

 private:
  // These require the lock.
  Status Read();
  Status Write(pb::Promises promises);
  void Forget(const std::function<bool(const pb::Takeover&)>& is_settled);
  void Hold(pb::Promises promises);

  const std::filesystem::path file_;
  std::atomic<std::uint64_t> least_version_;

  std::mutex mutex_;
  pb::Promises held_;
  std::set<std::uint32_t> refused_;  // A restart refuses all that were planned before it.
  std::chrono::steady_clock::time_point settle_after_;
};

}  // namespace shellcube::cluster
