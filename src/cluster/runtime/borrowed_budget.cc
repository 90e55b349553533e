#include "cluster/runtime/borrowed_budget.h"

#include <string>
#include <tuple>
#include <vector>

#include "base/pace.h"
#include "base/parallel.h"
#include "cluster/waiting.h"
#include "net/address.h"
#include "proto/hurry.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Well within what a budget saves up, so that work which is reported late isn't repaid twice.
constexpr auto kReportEvery = 200ms;
// A node that misses it answers no queries either.
constexpr auto kReportTimeout = 1s;
// A machine's nodes get much the same queries, so a few speak for all.
constexpr std::size_t kMostWatched = 3;

void Borrow(const std::stop_token& stop, net::Network& network, const Nodes& nodes,
            const std::function<bool()>& is_hurried) {
  std::vector<std::string> addresses;
  for (const pb::Node& node : nodes) {
    if (stop.stop_requested() || addresses.size() == kMostWatched) break;
    if (net::IsOwnAddress(node.address())) addresses.push_back(node.address());
  }
  if (addresses.empty()) return;

  SetBudgetCores(CoreCount());
  pb::BudgetRequest request;
  for (std::size_t turn = 0; !stop.stop_requested(); Sleep(stop, kReportEvery), ++turn) {
    const std::string& address = addresses[turn % addresses.size()];
    if (is_hurried())
      std::ignore = network.Ask<pb::Done>(address, pb::HurryRequest(), {}, kReportTimeout);
    request.set_spent_us(TakeSpent() / 1us);
    const auto reply = network.Ask<pb::BudgetGrant>(address, request, {}, kReportTimeout);
    FollowBudget(reply ? Grant{.share = reply->message.share(),
                               .rest = std::chrono::microseconds(reply->message.rest_us())}
                       : Grant{});
  }
  FollowBudget(std::nullopt);
}

}  // namespace

std::jthread BorrowBudget(net::Network& network, Nodes nodes, std::function<bool()> is_hurried) {
  return std::jthread(Borrow, std::ref(network), std::move(nodes), std::move(is_hurried));
}

}  // namespace shellcube::cluster
