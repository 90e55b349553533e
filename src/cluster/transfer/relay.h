// Reads of files that hundreds of processes want at once, as a load's parts want the state and the
// dictionary. The nodes form a binary tree. Each gets a file once, from its parent, and passes it
// on, so only the root asks the file's holders.
#pragma once

#include <cstddef>
#include <optional>

#include "base/bytes.h"
#include "cluster/transfer/peers.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// The path to the root from the node that serves reader number `reader`. Requires: there is a node.
Nodes RelaysFor(const Nodes& nodes, std::size_t reader);

// The verified bytes, from the first of `relays` that gives them in good time. Otherwise nothing,
// and the caller should ask the holders, who are among `nodes`.
std::optional<Bytes> AskRelays(net::Network& network, const Nodes& relays, const pb::File& file,
                               const Nodes& nodes);

// While this lives, every Files::Get of the process asks the relays first.
// Requires: there is only one, and `network` outlives those calls.
class RelayedReads {
 public:
  RelayedReads(net::Network& network, Nodes relays);
  RelayedReads(const RelayedReads&) = delete;
  RelayedReads& operator=(const RelayedReads&) = delete;
  ~RelayedReads();

  // AskRelays, if there is one.
  static std::optional<Bytes> Get(const pb::File& file, const Nodes& nodes);
};

}  // namespace shellcube::cluster
