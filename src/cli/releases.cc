#include "cli/releases.h"

#include <algorithm>
#include <condition_variable>
#include <format>
#include <mutex>

#include "base/version.h"
#include "cli/quantities.h"
#include "net/protocol.h"
#include "proto/node.pb.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

// For a thousand handshakes on one thread. Only a member that is paused or cut off takes it all.
constexpr std::chrono::seconds kPatience{2};

// With `unless_any_agrees`, it gives none as soon as one member is found to have this protocol.
std::vector<std::string> FindOthers(const Config& config, const std::vector<Member>& members,
                                    bool unless_any_agrees) {
  std::mutex mutex;
  std::condition_variable answered;
  std::size_t open = members.size();
  bool agreed = false;
  std::vector<std::string> others;
  const auto network = net::Network::Create(config.CredentialsFor(net::Role::kAdmin), 1);
  if (!network) return {};
  for (const Member& member : members) {
    // Any answer will do, even that the request is unknown.
    (*network)->Send<pb::NodeStatus>(
        {member.Address(), member.role}, pb::NodeStatusRequest(), {}, kPatience,
        [&](const Result<net::Reply<pb::NodeStatus>>& reply) {
          const std::scoped_lock lock(mutex);
          if (!reply && net::IsOtherProtocol(reply.error())) others.push_back(member.name);
          agreed |= unless_any_agrees && (reply || !reply.error().Is(code::kUnavailable));
          --open;
          answered.notify_one();
        });
  }
  std::unique_lock lock(mutex);
  answered.wait(lock, [&] { return open == 0 || agreed; });
  if (agreed) return {};
  std::ranges::sort(others);
  return others;
}

}  // namespace

std::vector<std::string> MembersOfOtherRelease(const Config& config) {
  std::vector<Member> members = config.members;
  std::erase_if(members, [](const Member& member) { return member.role == net::Role::kCatalog; });
  return FindOthers(config, members, false);
}

Status ReportOtherRelease(const std::vector<std::string>& names) {
  if (names.empty()) return {};
  return Fail(code::kProtocol,
              std::format("{} {} another release, which can't work with this command's, {}",
                          FirstNames(names), names.size() == 1 ? "runs" : "run", Version()),
              std::string(net::kOtherProtocolRemedy));
}

Status CheckClusterRelease(const Config& config) {
  if (FindOthers(config, config.WithRole(net::Role::kController), true).empty()) return {};
  return ReportOtherRelease(MembersOfOtherRelease(config));
}

}  // namespace shellcube::cli
