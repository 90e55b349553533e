// The witness protocol's decisions, with no clock, socket or disk. docs/epochs.md gives the
// reasoning, and tests/model/witnesses.pml checks it. Thread-safety: one owner at a time.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/control.pb.h"

namespace shellcube::cluster {

// The current and the outgoing witnesses, each once.
std::vector<std::uint32_t> WitnessesOf(const pb::Root& root);
bool SameWitnesses(const pb::Root& a, const pb::Root& b);

// One witness, from one start to the next.
class WitnessMemory {
 public:
  // `stored` may be old or empty. `boot` is random.
  WitnessMemory(pb::Root stored, std::uint64_t boot) : root_(std::move(stored)), stamp_(boot) {}

  [[nodiscard]] const pb::Root& root() const { return root_; }
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] bool IsNews(const pb::Root& root) const { return root.version() > root_.version(); }

  void OnSynced(const pb::Root& root);
  // Requires: it has synced what a recovery gave since it started.
  void OnCaughtUp() { caught_up_ = true; }
  pb::WitnessReply Answer(const pb::WitnessRequest& request);

 private:
  pb::Root root_;
  bool caught_up_ = false;
  std::uint64_t stamp_;
  std::map<std::string, std::uint64_t> boots_;  // Of the others that it has helped to recover.
};

using RootPtr = std::shared_ptr<const pb::Root>;

// What a process has learnt, shared by all its inquiries.
struct Hearsay {
  RootPtr highest = std::make_shared<pb::Root>();  // Committed, but perhaps not published.
  RootPtr published = highest;
  std::map<std::uint32_t, std::uint64_t> stamps;  // The last heard from each node.

  // Any committed root may be learnt, from any source.
  void Learn(const pb::Root& root);
};

// One read, publication or recovery. It goes in rounds: send request() to the witnesses of root(),
// again and again if need be, and give it the replies, late or repeated, until it is done.
class Inquiry {
 public:
  enum class Kind : std::uint8_t {
    kRead,     // Ends with `published` no older than anything published before it began.
    kPublish,  // Ends with `published` no older than `highest` was when it began.
    kRecover,  // Ends with `highest` no older than anything that this witness has acknowledged.
    // The same, but one witness may be silent after all have restarted.
    // Requires: the hearsay has a root read from the catalog since this witness started.
    kRecoverWithCatalog,
  };
  enum class Step : std::uint8_t { kWait, kNewRound, kDone };

  // A recovery names the witness and its boot number.
  Inquiry(Hearsay& hearsay, Kind kind, std::string recovering = {}, std::uint64_t boot = 0);

  [[nodiscard]] bool is_recovery() const {
    return kind_ == Kind::kRecover || kind_ == Kind::kRecoverWithCatalog;
  }
  // Whether it ended without a majority that had caught up, on the word of disks that may be old.
  [[nodiscard]] bool rests_on_disks() const { return rests_on_disks_; }
  [[nodiscard]] int round() const { return round_; }
  [[nodiscard]] const pb::Root& root() const { return *root_; }
  [[nodiscard]] const pb::WitnessRequest& request() const { return request_; }
  // The witnesses whose answer in this round is missing, or of no use yet.
  [[nodiscard]] std::vector<std::uint32_t> Unanswered() const;

  // `node` need not be a witness: any node may know of a later root.
  Step OnReply(int round, std::uint32_t node, const pb::WitnessReply& reply);
  // Call it first, and after the hearsay has changed.
  Step Decide();

 private:
  struct Answer {
    std::uint64_t version = 0;
    bool caught_up = false;
    bool undisturbed = false;  // Its stamp is the one heard before the round began.
  };

  Step NewRound();
  [[nodiscard]] bool HasReadCaughtUp() const;
  [[nodiscard]] bool HasReadDisks() const;
  template <class Predicate>
  [[nodiscard]] bool IsQuorum(Predicate counts) const;

  Hearsay& hearsay_;
  Kind kind_;
  std::optional<std::uint64_t> needed_version_;  // Unknown until a quorum has been read.
  bool rests_on_disks_ = false;

  int round_ = 0;
  RootPtr root_;
  pb::WitnessRequest request_;
  std::map<std::uint32_t, std::uint64_t> stamps_before_;
  std::map<std::uint32_t, Answer> answers_;
};

}  // namespace shellcube::cluster
