// Finds a node that has left the address by which a caller knows it. Only src/net includes this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <string>

#include "net/rpc.h"

namespace shellcube::net {

// A stored root, or a version that is still in use, has the addresses of its time. So besides the
// caller's address there is the one where the node last answered. A node proves its id in the
// handshake, so trying the wrong one costs only time. Thread-safety: any thread.
class Directory {
 public:
  // Stands for the address where it last answered, until it has.
  void Suggest(std::uint32_t node, const std::string& address);

  // The caller's address, unless that has failed more lately than the other.
  [[nodiscard]] std::string Choose(const Peer& peer);

  void OnReached(const Peer& peer, const std::string& address);
  void OnUnreached(const Peer& peer, const std::string& address);

 private:
  struct Listing {
    std::string last_reached;
    absl::flat_hash_map<std::string, std::uint64_t> last_failures;  // By address. 0 means none.
  };

  Listing* Find(const Peer& peer);

  std::mutex mutex_;
  absl::flat_hash_map<std::uint32_t, Listing> nodes_;
  std::uint64_t failures_ = 0;
};

}  // namespace shellcube::net
