// Decides whom to ask for the parts of one answer, when to ask again, and which replies count.
// It uses no clock or socket. Thread-safety: one owner at a time, who also owns the tracker.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/gather/node_tracker.h"
#include "cluster/gather/replica_choice.h"

namespace shellcube::cluster {

// The nodes that can answer for one part: a parcel, or a branch of the merge tree.
using Holders = absl::InlinedVector<NodeId, 3>;
using Parts = absl::InlinedVector<std::uint32_t, 4>;

// The replies that it accepts cover disjoint sets of parts, whatever is lost, repeated or late.
class Gather {
 public:
  enum class Kind : std::uint8_t {
    kParcels,
    kBranches,  // The holders only gather the parts from others.
    // Many ask for pieces of the same work, so all must choose alike: the first holder that
    // answers, with a request for each part.
    kPieces,
  };
  struct Options {
    Kind kind = Kind::kParcels;
    bool spread = false;
    Duration patience{};  // How long a part may be without any holder that answers.
    std::uint64_t seed = 0;
    // The statement's gateway finds these silent. They are asked last, and never probed for that.
    std::vector<NodeId> reported;
  };
  struct Send {
    std::uint32_t attempt = 0;
    NodeId node{};
    Parts parts;
  };
  struct Report {
    std::size_t backlog = 0;
    double pace = 0;  // Time spent on each row, in any unit, or 0 if too little to tell.
    std::uint32_t stand_in_price = 1;
    Duration merging{};
    Duration scanning{};
  };
  // What the owner must do. Attempts are numbered from 0, in the order sent.
  struct Actions {
    std::vector<Send> sends;
    std::vector<std::uint32_t> cancels;
  };

  // Requires: `parts` and `tracker` outlive it, and neighbouring parts tend to share holders.
  Gather(std::span<const Holders> parts, NodeTracker& tracker, Options options);

  // Call it first, after any other event, whenever a node falls silent or is heard again, and
  // soon after due().
  Actions Advance(Time now);
  [[nodiscard]] Time due() const { return due_; }

  // Whether the reply counts. If it doesn't, it must be dropped.
  [[nodiscard]] bool OnAnswer(std::uint32_t attempt, const Report& report, Time now);
  // A failure that another holder, or the same one later, may not have.
  void OnFailure(std::uint32_t attempt, bool unreachable, Time now);
  // Gives up. The next Advance cancels whatever is open.
  void Stop();

  [[nodiscard]] bool complete() const { return missing_ == 0; }
  // A part that has outlasted the patience.
  [[nodiscard]] std::optional<std::uint32_t> stuck() const { return stuck_; }
  [[nodiscard]] std::uint32_t hedges() const { return hedges_; }
  [[nodiscard]] std::uint32_t retries() const { return retries_; }

 private:
  struct Attempt {
    NodeId node{};
    Parts parts;
    Time sent;
    bool open = true;
    double pace = 0;
  };
  struct Part {
    bool done = false;
    absl::InlinedVector<std::uint32_t, 2> attempts;  // The open ones.
    Holders failed;                                  // In this round.
    Holders ever_failed;
    int rounds = 0;
    bool heeds_reports = true;  // Until they would leave it with no holder.
    Time next_round;
    std::optional<Time> stranded_since;
  };

  void Close(std::uint32_t attempt);
  void Cancel(std::uint32_t attempt);
  void ComparePaces(Time now);
  void ReplaceLost(Time now);
  void MoveQueued(Time now);
  void HedgeLate(Time now);
  void Wait(std::uint32_t part, Time now);
  static void ForgiveLater(Part& part, Time now);
  void Ask(std::vector<std::uint32_t> parts, Time now);
  void NotePassedOver(std::uint32_t part, NodeId chosen, Time now);
  [[nodiscard]] std::vector<NodeId> Choose(std::span<const std::uint32_t> parts, Time now) const;
  [[nodiscard]] bool Avoids(NodeId node, Time now) const;
  [[nodiscard]] Offers OffersFor(std::uint32_t part, Time now) const;
  [[nodiscard]] double PriceOf(std::uint32_t part, NodeId node, Time now) const;
  [[nodiscard]] Duration UsualLatencyTimes(double times) const;
  [[nodiscard]] Duration WorthAStandIn() const;
  [[nodiscard]] Duration LateAfter() const;

  std::span<const Holders> holders_;
  NodeTracker& tracker_;
  Options options_;
  std::vector<Part> parts_;
  std::vector<Attempt> attempts_;
  Actions actions_;
  std::size_t missing_;
  // Every reply brings an Advance, so one that looked at every part would make a gather quadratic.
  bool may_have_lost_ = true;
  std::uint64_t changes_seen_ = 0;  // The tracker's.
  std::size_t first_open_ = 0;      // No earlier attempt is.
  std::size_t first_attempts_ = 0;  // So many were sent together at the start.
  Time due_;
  std::optional<Duration> bulk_latency_;  // The longest among the replies before the stragglers.
  Duration scanning_{};                   // Of all the replies that counted.
  std::size_t answers_ = 0;
  std::optional<std::uint32_t> stuck_;
  bool stopped_ = false;
  std::uint32_t hedges_ = 0;
  std::uint32_t retries_ = 0;
};

}  // namespace shellcube::cluster
