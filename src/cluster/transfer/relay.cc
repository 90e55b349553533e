#include "cluster/transfer/relay.h"

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/file_digest.h"
#include "cluster/transfer/laggards.h"
#include "proto/node.pb.h"
#include "proto/relay.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 10min;  // Meant never to pass, since a late relay is passed over.

// It grows with the distance from the root, so that those just below a silent relay go round it
// before the rest lose patience with them.
std::chrono::milliseconds PatienceFor(const pb::RelayFileRequest& request) {
  return (250ms + 250ms * (request.file().bytes() >> 20)) * (request.relays_size() + 1);
}

struct Route {
  net::Network& network;
  Nodes relays;
};
constinit std::atomic<std::shared_ptr<const Route>> process_route;

}  // namespace

Nodes RelaysFor(const Nodes& nodes, std::size_t reader) {
  Nodes path;
  for (int place = static_cast<int>(reader % nodes.size()) + 1; place > 0; place /= 2) {
    *path.Add() = nodes[place - 1];
  }
  return path;
}

std::optional<Bytes> AskRelays(net::Network& network, const Nodes& relays, const pb::File& file,
                               const Nodes& nodes) {
  Laggards& laggards = Laggards::OfProcess();
  pb::RelayFileRequest request;
  *request.mutable_file() = file;
  for (const pb::Node& node : nodes) {
    if (std::ranges::contains(file.holders(), node.id())) *request.add_holders() = node;
  }
  for (const pb::Node& relay : relays) {
    if (!laggards.Has(relay.id())) *request.add_relays() = relay;
  }
  Peers peers(network, relays);
  Replies<pb::Done> replies(peers);
  while (!request.relays().empty()) {
    const std::uint32_t relay = request.relays(0).id();
    request.mutable_relays()->DeleteSubrange(0, 1);
    replies.Send(relay, request, {}, kTimeout);
    const auto arrival = replies.Next(PatienceFor(request));
    if (!arrival) {
      laggards.Note(relay);
    } else if (arrival->reply) {
      const Bytes& bytes = arrival->reply->attachment;
      if (DigestOf(bytes.view) == DigestOf(file)) return bytes;
    } else if (arrival->reply.error().Is(code::kNotFound)) {
      break;  // It has asked the rest.
    }
  }
  return std::nullopt;
}

RelayedReads::RelayedReads(net::Network& network, Nodes relays) {
  process_route = std::make_shared<const Route>(network, std::move(relays));
}

RelayedReads::~RelayedReads() { process_route = nullptr; }

std::optional<Bytes> RelayedReads::Get(const pb::File& file, const Nodes& nodes) {
  const std::shared_ptr<const Route> route = process_route;
  return route ? AskRelays(route->network, route->relays, file, nodes) : std::nullopt;
}

}  // namespace shellcube::cluster
