// An operator's order to go on without witnesses that are needed. It is the one step that can give
// up an acknowledged change. It needs three nodes, and the catalog unless three witnesses answer.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "proto/takeover.pb.h"
#include "store/takeover_tag.h"

namespace shellcube::cluster {

using store::kTakeoverLeap;

struct TakeoverPlan {
  Snapshot base;  // The version to go on from.
  // The highest of any history that was heard of.
  std::uint64_t last_version = 0;
  std::uint64_t last_epoch = 0;
  std::uint64_t committed_epoch = 0;  // The last that a root has, which a failed takeover lacks.
  std::uint64_t promised_epoch = 0;   // Of an earlier takeover that is not settled, or 0.
  bool is_confirmed = false;          // A read quorum vouches for `base`, so nothing is given up.
  bool is_needed = true;              // Otherwise the cluster can go on by itself.
  std::vector<pb::Node> answering;
  std::map<std::uint32_t, std::uint64_t> stamps;  // Of their replies.
  std::set<std::uint32_t> heard;                  // See TakeoverProposal.
  // Of each set of witnesses that was heard of, those that answer.
  std::set<std::vector<std::uint32_t>> juries;
  // Not in the base, so perhaps added in a lost version. They join as draining, for purges to
  // reach.
  std::vector<pb::Node> strangers;
  // Other commands' states with the base's number. Nothing shows which of them all committed.
  std::vector<pb::State> rivals;
  std::vector<std::string> silent;  // Of the base's witnesses.
  std::vector<std::string> unread;
  std::vector<std::string> empty;
  std::set<std::string> silent_holders;  // Of the state of a later version than the base.
};

// Asks every node that the configuration, a root or the base names for its root. The base is the
// latest whose state can be read, or else the root of the node named `keep`, which must be given if
// the nodes have different histories.
Result<TakeoverPlan> PlanTakeover(Cluster& cluster, const Config& config, const std::string& keep);

// Publishes the base's facts as a new epoch, with the nodes `lost` draining, and with witnesses of
// which a write quorum answer. If it fails it can be planned and tried again. It does if the
// cluster has committed since the plan was made. If it is interrupted, the nodes finish or drop it.
Result<pb::Root> TakeOver(Cluster& cluster, const TakeoverPlan& plan,
                          std::span<const std::string> lost);

// Puts its root in the catalog, after which nothing commits in the history that it leaves.
// code::kConflict if the catalog has a version that it hasn't heard of. Requires: it is agreed.
Status EnterTakeover(Catalog& catalog, const pb::TakeoverProposal& agreed);

}  // namespace shellcube::cluster
