#include "cluster/runtime/query_watch.h"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <string>
#include <vector>

#include "base/pace.h"
#include "base/parallel.h"
#include "cluster/waiting.h"
#include "net/address.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using asio::ip::udp;

// Each sample is a request to a node, so this trades those against noticing queries late.
constexpr auto kSampleInterval = 50ms;
// A node that misses it counts as having no queries.
constexpr auto kSampleTimeout = 500ms;
// A machine's nodes get much the same queries, so a few speak for all.
constexpr std::size_t kMostWatched = 3;

// Only this machine's own addresses can be bound.
bool IsHere(const pb::Node& node) {
  asio::io_context io;
  std::error_code error;
  const std::string host = net::SplitAddress(node.address()).first;
  for (const auto& entry : udp::resolver(io).resolve(host, "0", error)) {
    udp::socket socket(io);
    if (!socket.open(entry.endpoint().protocol(), error) && !socket.bind(entry.endpoint(), error))
      return true;
  }
  return false;
}

void Watch(const std::stop_token& stop, net::Network& network, const Nodes& nodes) {
  std::vector<std::string> addresses;
  for (const pb::Node& node : nodes) {
    if (stop.stop_requested() || addresses.size() == kMostWatched) break;
    if (IsHere(node)) addresses.push_back(node.address());
  }
  if (addresses.empty()) return;

  BusyGauge gauge;
  for (std::size_t turn = 0; !stop.stop_requested(); ++turn) {
    const auto reply = network.Ask<pb::NodeStatus>(addresses[turn % addresses.size()],
                                                   pb::NodeStatusRequest(), {}, kSampleTimeout);
    SetBackgroundShare(gauge.Add(reply && reply->message.has_queries()), CoreCount());
    Sleep(stop, kSampleInterval);
  }
  SetBackgroundShare(1);
}

}  // namespace

std::jthread WatchQueries(net::Network& network, Nodes nodes) {
  return std::jthread(Watch, std::ref(network), std::move(nodes));
}

}  // namespace shellcube::cluster
