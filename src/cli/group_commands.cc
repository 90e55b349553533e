// The commands that make groups of analysts.
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <print>
#include <set>

#include "cli/access_commands.h"
#include "load/topics.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string name;
  std::vector<std::string> users;
};
using GroupEdit = Status (*)(pb::Access&, const Options&);

Status Join(pb::Access& access, const Options& options) {
  pb::Group& group = *SC_TRY(FindGroup(access, options.name));
  for (const std::string& user : options.users) {
    SC_TRY(FindUser(access, user));
    if (!std::ranges::contains(group.members(), user)) group.add_members(user);
  }
  return {};
}

// Taking someone out of a group can then let them read more.
void TellOfLiftedPolicies(const pb::Access& access, const pb::Group& left, const pb::User& user) {
  const auto gives = [](const auto& holder) {
    return std::ranges::any_of(holder.grants(), [](const pb::Grant& grant) {
      return grant.all_columns() || !grant.columns().empty();
    });
  };
  const auto still_gives = [&](const pb::Group& other) {
    return &other != &left && gives(other) && std::ranges::contains(other.members(), user.name());
  };
  if (!std::ranges::contains(left.members(), user.name()) ||
      (!gives(user) && std::ranges::none_of(access.groups(), still_gives))) {
    return;
  }
  for (const pb::Policy& policy : left.policies()) {
    spdlog::warn("{} keeps other grants, which policy {} of {} no longer narrows", user.name(),
                 policy.name(), left.name());
  }
}

Status Leave(pb::Access& access, const Options& options) {
  pb::Group& group = *SC_TRY(FindGroup(access, options.name));
  for (const std::string& user : options.users) {
    TellOfLiftedPolicies(access, group, *SC_TRY(FindUser(access, user)));
    google::protobuf::erase(*group.mutable_members(), user);
  }
  return {};
}

Status Add(pb::Access& access, const Options& options) {
  SC_TRY(CheckNewName(access, options.name));
  pb::Group& group = *access.add_groups();
  group.set_name(options.name);
  group.set_token(net::RandomHex(8));
  return Join(access, options);
}

Status Remove(pb::Access& access, const Options& options) {
  const pb::Group& removed = *SC_TRY(FindGroup(access, options.name));
  const auto shared = std::ranges::find(access.shared(), options.name, &pb::Shared::group);
  if (shared != access.shared().end()) {
    return Fail(code::kInvalid,
                std::format("{} is still shared with {}", shared->name(), options.name),
                "'shellcube group list' shows all that is. Its author or the administrator can "
                "take it back in SQL, with shellcube.unshare.");
  }
  for (const pb::User& user : access.users()) TellOfLiftedPolicies(access, removed, user);
  google::protobuf::erase_if(*access.mutable_groups(),
                             [&](const pb::Group& group) { return group.name() == options.name; });
  return {};
}

void List(const pb::Access& access, const pb::State& state) {
  for (const pb::Group& group : access.groups()) {
    std::println("{} ({}): {}", group.name(),
                 group.members().empty() ? "nobody" : absl::StrJoin(group.members(), ", "),
                 DescribeGrants(group.grants(), state));
    for (const pb::Shared& shared : access.shared()) {
      if (shared.group() != group.name()) continue;
      std::println("  {} {}, shared by {}{}", shared.query().empty() ? "table" : "view",
                   shared.name(), shared.author(),
                   shared.set_aside().empty() ? "" : ", and set aside: " + shared.set_aside());
    }
  }
}

std::vector<cluster::Topic> TopicsFor(GroupEdit edit, const Options& options) {
  const std::string subject = cluster::GroupSubject(options.name);
  std::set users(options.users.begin(), options.users.end());
  auto topics = TopicsOf(subject, "members", users, edit == Add || edit == Join);
  if (edit == Remove) topics.push_back(load::NameTopic(subject, cluster::Order::kAdds));
  for (const std::string& user : users)
    topics.push_back(load::NameTopic(cluster::UserSubject(user), cluster::Order::kAny));
  return topics;
}

ClusterAction Declare(CLI::App& app, GroupEdit edit) {
  auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The group's name")->required();
  if (edit != Remove)
    app.add_option("users", options->users, "Analysts' names")->required(edit != Add);
  return [=](const cluster::Config& config) -> Status {
    if (edit == Add) SC_TRY(CheckNewName({}, options->name));
    return ChangeAccess(
        config, cluster::GroupSubject(options->name),
        [&](pb::Access& access, const pb::State&) { return edit(access, *options); },
        TopicsFor(edit, *options), edit == Add);
  };
}

const Command kAdd("group add", "Makes a group of analysts, with a schema for what they share",
                   [](CLI::App& app) { return Declare(app, Add); });
const Command kJoin("group join", "Gives analysts a group's grants and policies",
                    [](CLI::App& app) { return Declare(app, Join); });
const Command kLeave("group leave", "Takes analysts out of a group",
                     [](CLI::App& app) { return Declare(app, Leave); });
const Command kRemove("group remove", "Removes a group, with its grants and policies",
                      [](CLI::App& app) { return Declare(app, Remove); });
const Command kList(
    "group list", "Lists the groups, what each can read, and what is shared with it",
    [](CLI::App& /*app*/) { return Listing(List); }, Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
