#include "net/directory.h"

namespace shellcube::net {

Directory::Listing* Directory::Find(const Peer& peer) {
  return peer.role == Role::kNode && peer.id ? &nodes_[*peer.id] : nullptr;
}

void Directory::Suggest(std::uint32_t node, const std::string& address) {
  const std::scoped_lock lock(mutex_);
  nodes_.try_emplace(node, Listing{.last_reached = address});
}

std::string Directory::Choose(const Peer& peer) {
  const std::scoped_lock lock(mutex_);
  Listing* listing = Find(peer);
  if (listing == nullptr || listing->last_reached.empty()) return peer.address;
  const std::uint64_t callers = listing->last_failures[peer.address];
  return callers > listing->last_failures[listing->last_reached] ? listing->last_reached
                                                                 : peer.address;
}

void Directory::OnReached(const Peer& peer, const std::string& address) {
  const std::scoped_lock lock(mutex_);
  if (Listing* listing = Find(peer)) {
    listing->last_reached = address;
    listing->last_failures.erase(address);
  }
}

void Directory::OnUnreached(const Peer& peer, const std::string& address) {
  const std::scoped_lock lock(mutex_);
  if (Listing* listing = Find(peer)) listing->last_failures[address] = ++failures_;
}

}  // namespace shellcube::net
