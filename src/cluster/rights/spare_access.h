// The catalog's spare copy of the users, groups and policies, by which `recover` gives up no change
// of rights along with the versions that it loses. It only ever follows the published state, and is
// read only to settle a state whose records may lack later edits.
#pragma once

#include "base/error.h"
#include "cluster/cluster.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

struct Spare {
  pb::SpareAccess copy;
  // It is what 0.3.0 or an earlier release kept, with all that is shared and no `granted`.
  bool is_original = false;
};

// Of serial 0 if the catalog has none.
Result<Spare> ReadSpare(Catalog& catalog);

// Makes the copy that of the published state, unless that is unsettled.
Status SaveSpare(Cluster& cluster);

// For a state whose successors are given up. No gateway has shown its new serial, so analysts wait
// until it is settled. The copy may itself be lost or old, so they then read nothing until an
// operator has confirmed the rights. Requires: it has its new version.
void Unsettle(pb::State& state);

// Takes the spare's records unless they are older. Grants on tables and columns that were lost are
// dropped, since their ids may be given again, and so is what was shared in a lost version.
void Settle(pb::State& state, Spare spare);

}  // namespace shellcube::cluster
