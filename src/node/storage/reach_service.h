// Tells whoever asks which of some other nodes don't answer this one.
#pragma once

#include <vector>

#include "net/rpc.h"

namespace shellcube::node {

// A node that was silent the last time gets less patience, so that a load's hundreds of feeders and
// builders don't each wait it out. Requires: `network` isn't listening yet.
void ServeReach(net::Network& network, std::vector<net::Role> allowed);

}  // namespace shellcube::node
