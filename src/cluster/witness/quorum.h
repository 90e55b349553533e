// The witness protocol's decisions, with no clock, socket or disk. docs/internals/epochs.md gives
// the proof, and tests/model/witnesses.pml checks it. Thread-safety: one owner at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/witness/lineage.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

// So many nodes may be down, or have an empty or old disk, at no cost but time.
inline constexpr int kMostFaults = 2;

// How many of `n` witnesses sync a root before it counts as published: all that are sure to be up,
// and always more than can lose it.
constexpr int WriteQuorum(int n) { return std::max(n - kMostFaults, kMostFaults + 1); }
// So many include a member of every write quorum.
constexpr int ReadQuorum(int n) { return std::max(n - WriteQuorum(n) + 1, 1); }
// So many include a member of every write quorum whose disk is sound.
constexpr int DiskQuorum(int n) { return ReadQuorum(n) + kMostFaults; }
// So many of those disks must have a root: all that are sure to.
constexpr int RootQuorum(int n) { return n - kMostFaults; }

// The current and the outgoing witnesses, each once.
std::vector<std::uint32_t> WitnessesOf(const pb::Root& root);
bool SameWitnesses(const pb::Root& a, const pb::Root& b);

// Whether the nodes that `counts` accepts could publish a root, or a state.
template <class Version, class Predicate>
bool HasWriteQuorum(const Version& version, const Predicate& counts) {
  const auto has_quorum = [&](const auto& nodes) {
    return nodes.empty() || std::ranges::count_if(nodes, counts) >= WriteQuorum(nodes.size());
  };
  return has_quorum(version.witnesses()) && has_quorum(version.outgoing_witnesses());
}

// One witness, from one start to the next.
class WitnessMemory {
 public:
  // `stored` may be old or empty. `boot` is random.
  WitnessMemory(pb::Root stored, std::uint64_t boot)
      : root_(std::move(stored)), stamp_(boot << 32U) {}

  [[nodiscard]] const pb::Root& root() const { return root_; }
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  // Whether to sync the request's root before answering. Until it has caught up it takes none, so
  // an empty disk stays empty, whoever writes to it.
  [[nodiscard]] bool Takes(const pb::WitnessRequest& request) const;

  // What its disks say now, until it has caught up. See WitnessRecord::Reading.
  void OnRead(pb::Root stored, bool is_whole, bool has_past);
  void OnSynced(const pb::Root& root);
  // Requires: it has synced what an inquiry gave since it started, or a root that was ordered.
  void OnCaughtUp() { caught_up_ = true; }
  pb::WitnessReply Answer(const pb::WitnessRequest& request);

 private:
  pb::Root root_;
  pb::Root parent_;  // Of `root_`, if it has held that since it started.
  bool caught_up_ = false;
  bool is_whole_ = true;
  bool has_past_ = false;
  // Its upper half changes at each start, and when the disks say otherwise. Its lower half counts.
  std::uint64_t stamp_;
  std::map<std::string, std::uint64_t> boots_;  // Of the others that it has helped to recover.
  pb::Fork fork_;
};

using RootPtr = std::shared_ptr<const pb::Root>;

// What a process has learnt, shared by all its inquiries.
struct Hearsay {
  RootPtr highest = std::make_shared<pb::Root>();  // Committed, but perhaps not published.
  RootPtr published = highest;
  pb::Fork fork;                                  // Of version 0 unless there is one.
  std::map<std::uint32_t, std::uint64_t> stamps;  // The last heard from each node.

  // Any committed root may be learnt, from any source.
  void Learn(const pb::Root& root);
  void Learn(const pb::Fork& news);
  void LearnPublished(pb::Root root);
  // For when something shows that `highest` contradicts a published version.
  void Dispute();
};

// One read, publication or recovery. It goes in rounds: send request() to the witnesses of root(),
// again and again if need be, and give it the replies, late or repeated, until it is done. None
// ends while there is a fork.
class Inquiry {
 public:
  enum class Kind : std::uint8_t {
    kRead,  // Ends with `published` no older than anything published before it began.
    // The same, but it may pass over a version that can't have been published yet. So it needs no
    // write quorum, and says nothing of what has been committed.
    kQuery,
    kPublish,  // Ends with `published` no older than `highest` was when it began.
    // The recoveries end with `highest` no older than anything published before they began, and
    // spoil any publication that counts on what the recovering node acknowledged before it started.
    kCatchUp,  // From a read quorum that has caught up.
    kRecover,  // The same, or else from a disk quorum.
    // The same, but at version 1 any number of the disks may be empty. Requires: that version was
    // the catalog's latest since this witness started.
    kFound,
  };
  enum class Step : std::uint8_t { kWait, kNewRound, kDone };

  // What an unfinished inquiry has heard of the witnesses.
  struct Roll {
    std::vector<std::uint32_t> silent;
    std::vector<std::uint32_t> unread;
    std::vector<std::uint32_t> empty;
    std::vector<std::uint32_t> restarted;  // Not yet caught up, though their disks aren't empty.
    std::vector<std::uint32_t> unable;     // Caught up, but they can't sync.
    bool has_disk_quorum = false;
  };

  // A recovery names the witness and its boot number.
  Inquiry(Hearsay& hearsay, Kind kind, std::string recovering = {}, std::uint64_t boot = 0);

  [[nodiscard]] bool is_recovery() const { return kind_ > Kind::kPublish; }
  // Whether it ended without a read quorum that had caught up, on the word of disks.
  [[nodiscard]] bool rests_on_disks() const { return rests_on_disks_; }
  [[nodiscard]] int round() const { return round_; }
  [[nodiscard]] const pb::Root& root() const { return *root_; }
  [[nodiscard]] const pb::WitnessRequest& request() const { return request_; }
  // The witnesses whose answer in this round is missing, or of no use yet.
  [[nodiscard]] std::vector<std::uint32_t> Unanswered() const;
  [[nodiscard]] Roll CallRoll() const;

  // `node` need not be a witness: any node may know of a later root.
  Step OnReply(int round, std::uint32_t node, const pb::WitnessReply& reply);
  // Call it first, and after the hearsay has changed.
  Step Decide();

 private:
  struct Answer {
    std::uint64_t version = 0;
    bool in_step = false;  // It has the round's root, in the same ballot and at least as endorsed.
    bool caught_up = false;
    bool unread = false;
    bool cannot_sync = false;
    bool undisturbed = false;  // Its stamp is the one heard before the round began.
    bool same_boot = false;    // As when it was heard before the round began.
  };

  Step NewRound();
  template <class Predicate>
  [[nodiscard]] bool IsQuorum(const pb::Root& root, int (*size)(int), Predicate counts) const;
  [[nodiscard]] bool HasReadCaughtUp() const;
  [[nodiscard]] bool HasReadDisks(bool at_one_moment) const;
  [[nodiscard]] bool IsForgotten(std::uint64_t version) const;
  [[nodiscard]] bool IsHeld(bool undisturbed) const;
  [[nodiscard]] bool MayTakeParent() const;

  Hearsay& hearsay_;
  Kind kind_;
  std::optional<std::uint64_t> needed_version_;  // Unknown until a quorum has been read.
  bool rests_on_disks_ = false;
  bool reminds_ = false;  // The witnesses have lost a published root, and are being given it back.

  int round_ = 0;
  RootPtr root_;
  pb::WitnessRequest request_;
  std::map<std::uint32_t, std::uint64_t> stamps_before_;
  std::map<std::uint32_t, Answer> answers_;
};

}  // namespace shellcube::cluster
