// One request to each of many nodes, all at once.
#pragma once

#include <chrono>
#include <cstddef>
#include <latch>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {

// Sends request_for(node) to each of `nodes`, a range of pb::Node, and waits until on_reply(index,
// reply) has been called for each, on a network thread. Requires: not on a network thread.
template <class Response, class Nodes, class RequestFor, class OnReply>
void AskEach(net::Network& network, const Nodes& nodes, std::chrono::milliseconds timeout,
             const RequestFor& request_for, const OnReply& on_reply) {
  const auto open = std::make_shared<std::latch>(std::ranges::ssize(nodes));
  for (std::size_t index = 0; const pb::Node& node : nodes) {
    network.Send<Response>(net::NodeAt(node.address(), node.id()), request_for(node), {}, timeout,
                           [&on_reply, open, i = index++](Result<net::Reply<Response>> reply) {
                             on_reply(i, std::move(reply).transform([](net::Reply<Response> got) {
                               return std::move(got.message);
                             }));
                             open->count_down();
                           });
  }
  open->wait();
}

// The same, giving the replies in order.
template <class Response, class Nodes, class RequestFor>
std::vector<Result<Response>> AskAll(net::Network& network, const Nodes& nodes,
                                     std::chrono::milliseconds timeout,
                                     const RequestFor& request_for) {
  std::vector<Result<Response>> replies(std::ranges::size(nodes));
  AskEach<Response>(network, nodes, timeout, request_for,
                    [&](std::size_t i, Result<Response> reply) { replies[i] = std::move(reply); });
  return replies;
}

template <class Nodes>
std::vector<Result<pb::NodeStatus>> Probe(net::Network& network, const Nodes& nodes,
                                          std::chrono::milliseconds timeout) {
  return AskAll<pb::NodeStatus>(network, nodes, timeout,
                                [](const pb::Node&) { return pb::NodeStatusRequest(); });
}

}  // namespace shellcube::cluster
