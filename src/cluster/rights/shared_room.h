// The limits on what analysts share: of one table, of one author's, and of them all.
#pragma once

#include "base/error.h"
#include "proto/access.pb.h"

namespace shellcube::cluster {

// These are for `added`, in place of any namesake.
Status CheckRoomInState(const pb::Access& access, const pb::Shared& added);
Status CheckRoomInFiles(const pb::Access& access, const pb::Shared& added);
// Whether its rows may stay in the state, which leaves room for the records of others.
bool SuitsState(const pb::Access& access, const pb::Shared& added);

}  // namespace shellcube::cluster
