// Lets the gateways prepare a batch's labels while its slices are built.
#pragma once

#include "load/session.h"

namespace shellcube::load {

// Tells them what `stored` will be with the files of `added`. It waits for none of them.
void AnnounceDictionary(const Session& session, const pb::Shard& stored, const pb::Shard& added);

}  // namespace shellcube::load
