// The commands that list and cancel what analysts are running, on all gateways.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <map>
#include <mutex>
#include <print>

#include "cli/await_gateways.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/sessions.h"
#include "cluster/placement/gateways.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

constexpr std::size_t kStatementBytesShown = 100;

struct CancelOptions {
  std::vector<std::string> ids;
  std::string user;
  bool disconnect = false;
};

// What the gateways that answered have said.
struct Poll {
  std::vector<GatewaySession> sessions;  // The longest transaction first.
  Status complete;
};

// The operator's file may lack some. It takes seconds to find that the state can't be read.
Result<std::vector<Member>> UnlistedGateways(const Config& config) {
  std::vector<Member> gateways;
  SC_TRY(WithCluster(config, [&](cluster::Cluster& cluster) -> Status {
    const Result<cluster::SnapshotPtr> latest = cluster.Published();
    if (!latest) {
      spdlog::warn("only the gateways in cluster.toml are asked: {}", latest.error().cause);
      return {};
    }
    for (const Member& gateway : cluster::GatewaysOf(config, (*latest)->state)) {
      if (!config.Find(gateway.name)) gateways.push_back(gateway);
    }
    return {};
  }));
  return gateways;
}

Result<Config> WithEveryGateway(Config config) {
  std::ranges::move(SC_TRY(UnlistedGateways(config)), std::back_inserter(config.members));
  return config;
}

template <class Request>
Result<Poll> AskAll(const Config& config,
                    const std::function<std::vector<Request>(const Member&)>& requests_for) {
  const auto network = SC_TRY(net::Network::Create(config.CredentialsFor(net::Role::kAdmin), 1));
  std::mutex mutex;
  Poll poll;
  std::map<std::string, std::string> silent;
  SC_TRY(OnEachGateway(config, [&](const Member& gateway) {
    for (const Request& request : requests_for(gateway)) {
      const auto reply = AskGateway<pb::SqlSessions>(*network, gateway, request);
      const std::scoped_lock lock(mutex);
      if (!reply) {
        silent[gateway.name] = reply.error().cause;
        break;
      }
      for (const auto& one : reply->message.sessions())
        poll.sessions.emplace_back(gateway.name, one);
    }
    return Status();
  }));
  std::ranges::sort(poll.sessions, std::greater(),
                    [](const GatewaySession& one) { return one.session.transaction_s(); });
  if (!silent.empty()) {
    poll.complete = Fail(code::kUnavailable,
                         "no answer from " + absl::StrJoin(silent, "; ", absl::PairFormatter(": ")),
                         "The other gateways have answered. 'shellcube status' says which are up.");
  }
  return poll;
}

// An analyst's text must not steer the operator's terminal.
std::string OneLine(std::string text) {
  const auto is_continuation = [](char c) {
    return (static_cast<unsigned char>(c) & 0xC0) == 0x80;
  };
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  if (text.size() <= kStatementBytesShown) return text;
  std::size_t end = kStatementBytesShown;
  while (end > 0 && is_continuation(text[end])) --end;
  return text.substr(0, end) + "...";
}

void PrintTable(const std::vector<GatewaySession>& sessions) {
  constexpr std::string_view kRow = "{:<20} {:<14} {:<20} {:>9} {:>6}  {}";
  std::println(kRow, "ID", "USER", "STATE", "FOR", "EPOCH", "STATEMENT");
  for (const GatewaySession& one : sessions) {
    const pb::SqlSession& session = one.session;
    std::println(
        kRow, one.Id(), OneLine(session.user()), session.state(), Duration(session.state_s()),
        session.has_epoch() ? std::to_string(session.epoch()) : "-", OneLine(session.statement()));
  }
}

Status List(const Config& config, bool as_json) {
  const Poll poll = SC_TRY(AskAll<pb::ListSessionsRequest>(
      config, [](const Member& /*gateway*/) { return std::vector<pb::ListSessionsRequest>(1); }));
  if (!as_json) {
    PrintTable(poll.sessions);
    return poll.complete;
  }
  auto json = nlohmann::ordered_json::array();
  for (const GatewaySession& one : poll.sessions) {
    json.emplace_back(one.Json())["statement"] = one.session.statement();
  }
  std::println("{}", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  return poll.complete;
}

using CancelRequests = std::map<std::string, std::vector<pb::CancelSessionsRequest>>;

// By the name of each gateway.
Result<CancelRequests> RequestsFor(const Config& config, const CancelOptions& options) {
  if (options.ids.empty() && options.user.empty()) {
    return Fail(code::kInvalid, "there is nothing to cancel",
                "Give ids from 'shellcube query list', or --user.");
  }
  pb::CancelSessionsRequest request;
  request.set_disconnect(options.disconnect);
  if (!options.user.empty()) request.set_user(options.user);
  CancelRequests requests;
  for (const Member& gateway : config.WithRole(net::Role::kGateway)) {
    requests[gateway.name].assign(options.ids.empty() ? 1 : 0, request);
  }
  for (const std::string& id : options.ids) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(id, absl::MaxSplits('/', 1));
    std::uint32_t pid = 0;
    if (!requests.contains(parts.first) || !absl::SimpleAtoi(parts.second, &pid)) {
      return Fail(code::kInvalid, std::format("'{}' is not a query's id", id),
                  "'shellcube query list' gives them, such as gateway-0/1234.");
    }
    requests[parts.first].emplace_back(request).set_pid(pid);
  }
  return requests;
}

Result<Poll> CancelOn(const Config& config, const CancelOptions& options) {
  const CancelRequests requests = SC_TRY(RequestsFor(config, options));
  Poll poll = SC_TRY(AskAll<pb::CancelSessionsRequest>(
      config, [&](const Member& gateway) { return requests.at(gateway.name); }));
  for (const GatewaySession& one : poll.sessions) {
    std::println("{} {} of {}", one.session.state(), one.Id(), OneLine(one.session.user()));
  }
  return poll;
}

// The gateways in the operator's file don't wait while others are looked for.
Status CancelUser(Config config, const CancelOptions& options) {
  const Poll listed = SC_TRY(CancelOn(config, options));
  const std::vector<Member> unlisted = SC_TRY(UnlistedGateways(config));
  std::erase_if(config.members, [](const Member& one) { return one.role == net::Role::kGateway; });
  std::ranges::copy(unlisted, std::back_inserter(config.members));
  const Poll others = SC_TRY(CancelOn(config, options));
  SC_TRY(listed.complete);
  SC_TRY(others.complete);
  if (listed.sessions.empty() && others.sessions.empty())
    std::println("{} is running nothing", options.user);
  return {};
}

Status Cancel(Config config, const CancelOptions& options) {
  if (options.ids.empty()) return CancelUser(std::move(config), options);
  if (!RequestsFor(config, options)) config = SC_TRY(WithEveryGateway(config));
  const Poll poll = SC_TRY(CancelOn(config, options));
  SC_TRY(poll.complete);
  for (const std::string& id : options.ids) {
    if (std::ranges::contains(poll.sessions, id, &GatewaySession::Id)) continue;
    return Fail(code::kNotFound, std::format("{} has no statement or transaction open", id),
                "It may have just ended. 'shellcube query list' shows those that have.");
  }
  return {};
}

const Command kList(
    "query list", "Lists the running statements and open transactions of every gateway",
    [](CLI::App& app) -> ClusterAction {
      auto as_json = std::make_shared<bool>();
      app.add_flag("--json", *as_json, "For programs");
      return [as_json](const Config& config) -> Status {
        return List(SC_TRY(WithEveryGateway(config)), *as_json);
      };
    },
    Audit::kNo);

const Command kCancel(
    "query cancel", "Cancels statements, and ends sessions that are idle in a transaction",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<CancelOptions>();
      CLI::Option* ids = app.add_option("ID", options->ids, "As 'query list' gives them");
      app.add_option("--user", options->user, "All of this user's")->excludes(ids);
      app.add_flag("--disconnect", options->disconnect, "Ends running sessions too");
      return [options](const Config& config) -> Status { return Cancel(config, *options); };
    });

}  // namespace
}  // namespace shellcube::cli
