// The states that a recovery could go on from. Only stored evidence rules one out, and what is left
// is the operator's to choose from.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/snapshot.h"
#include "net/rpc.h"

namespace shellcube::cluster {

struct Rival {
  Snapshot snapshot;
  bool is_named = false;      // By a root, so it was committed.
  bool is_published = false;  // Its commands are known to have been, so they may be acknowledged.
  bool is_leftover = false;   // Of a recovery that isn't known to have finished.
  bool is_whole = true;       // None of its files is known to be lost.
  std::set<std::string> holders;  // The nodes that answer and have the state.
};

// What the operator calls it. Upkeep and recoveries don't change it, and every command does.
std::string NameOf(const pb::State& state);

// Keeps one state of each name, and leaves out those whose commands are all in one that is known to
// have been committed. An earlier one stays if only it is whole, or if it is the head of one of
// several histories. No I/O.
std::vector<Rival> NarrowDown(std::vector<Rival> found, bool has_histories);

// Reads the states that `roots` name. If none can be read, or one has lost files, it also reads
// every state that `nodes` have stored. Requires: this is no network thread.
std::vector<Rival> FindRivals(net::Network& network, const std::vector<pb::Node>& nodes,
                              std::vector<pb::Root> roots, bool has_histories);

}  // namespace shellcube::cluster
