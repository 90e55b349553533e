// Asks nodes how they are, before work is given to them. Every call blocks.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "cluster/placement/chooser.h"
#include "cluster/placement/reach.h"
#include "cluster/transfer/peers.h"

namespace shellcube::cluster {

// How long a node may take to answer before it is given up.
std::chrono::milliseconds SilenceAmong(int nodes);

struct Candidate {
  const pb::Node* node = nullptr;
  Drawbacks drawbacks;
  std::uint64_t turn = 0;  // Among equals the least is taken, and then the first to answer.
  bool needs_probe = true;
};

// The best that answers and has room for `bytes`, or failing that the best of the rest. Null if
// there is none. `peers` remembers who was silent, and after a few the rest of their rack isn't
// asked, so a lost rack of any size costs about a second.
const pb::Node* BestCandidate(Peers& peers, std::vector<Candidate> candidates, std::uint64_t bytes);

// Has each link's first node call its second. Requires: `peers` has them all.
std::vector<Link> BrokenAmong(Peers& peers, const std::vector<Link>& links);

}  // namespace shellcube::cluster
