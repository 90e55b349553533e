// Lets the gateways prepare a batch's labels while its slices are built.
#pragma once

#include <span>

#include "load/session.h"

namespace shellcube::load {

// Tells them what `stored` will be with the files of `additions`. It waits for none of them.
void AnnounceDictionary(const Session& session, const pb::Shard& stored,
                        std::span<const pb::Shard> additions);

}  // namespace shellcube::load
