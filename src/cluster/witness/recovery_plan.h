// What a recovery would keep and give up. Making a plan changes nothing.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/witness/lineage.h"
#include "cluster/witness/rival_states.h"

namespace shellcube::cluster {

// The operator's word on which state to go on from. At most one is set.
struct RecoveryChoice {
  std::string state;  // See NameOf.
  std::string node;   // The one that this node's root names.
};

struct RecoveryPlan {
  // Another history counts even if its state can't be read, since its holders may only be down.
  [[nodiscard]] bool has_rivals() const { return rivals.size() > 1 || has_histories; }

  std::vector<Rival> rivals;  // At least one.
  std::vector<pb::Node> answering;
  std::map<std::uint32_t, std::uint64_t> stamps;      // Of their replies.
  Heads heard;                                        // Of every history, for it to supersede.
  std::set<std::vector<std::uint32_t>> witness_sets;  // Of those histories.
  std::uint64_t last_epoch = 0;                       // Of any root that was heard of.
  std::uint64_t committed_epoch = 0;                  // The same, less unfinished recoveries.
  bool has_histories = false;                         // Published versions contradict each other.
  bool was_interrupted = false;

  // The state that was chosen, or that has no rival. The rest is set only with it.
  std::optional<Snapshot> base;
  bool is_confirmed = false;  // A read quorum vouches for `base`, so nothing is given up.
  bool is_needed = true;      // Otherwise the cluster can go on by itself.
  // Not in the base, so perhaps added in a lost version. They join as draining, for purges to
  // reach.
  std::vector<pb::Node> strangers;
  std::vector<std::string> silent;  // Of the base's witnesses.
  std::vector<std::string> unread;
  std::vector<std::string> empty;
  std::set<std::string> silent_holders;  // Of the state of a later version than the base.
};

// Asks every node that the configuration, a root or a rival names. code::kNotFound if the choice
// is none of the rivals.
Result<RecoveryPlan> PlanRecovery(Cluster& cluster, const Config& config,
                                  const RecoveryChoice& choice);

}  // namespace shellcube::cluster
