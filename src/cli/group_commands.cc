// The commands that make groups of analysts.
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <print>
#include <ranges>
#include <set>

#include "cli/access_commands.h"
#include "cluster/rights/policies.h"
#include "cluster/saved/sections.h"
#include "load/topics.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string name;
  std::vector<std::string> users;
  bool lifts_policies = false;
  std::vector<std::string> notes;  // Of the last edit, to print once it is committed.
};
using GroupEdit = Status (*)(pb::Access&, const pb::State&, Options&);

Status Join(pb::Access& access, const pb::State& /*state*/, Options& options) {
  pb::Group& group = *SC_TRY(FindGroup(access, options.name));
  for (const std::string& user : options.users) {
    SC_TRY(FindUser(access, user));
    if (!std::ranges::contains(group.members(), user)) group.add_members(user);
  }
  return {};
}

// Whether the policy hides anything that those grants give.
bool Narrows(const pb::Policy& policy, const pb::User& user, const pb::State& state) {
  return std::ranges::any_of(user.grants(), [&](const pb::Grant& grant) {
    const auto table = std::ranges::find(state.tables(), grant.table(), &pb::Table::id);
    return (grant.all_columns() || !grant.columns().empty()) && table != state.tables().end() &&
           cluster::Restricts(policy, table->schema());
  });
}

bool HasOneLike(const pb::User& user, pb::Policy policy) {
  return std::ranges::any_of(user.policies(), [&](const pb::Policy& own) {
    policy.set_name(own.name());
    return policy.SerializeAsString() == own.SerializeAsString();
  });
}

// Leaving never lets anybody read more: a policy that narrows the grants that are left becomes the
// user's own.
Status TakeOut(pb::Access& access, const pb::State& state, Options& options,
               const std::vector<std::string>& users) {
  pb::Group& group = *SC_TRY(FindGroup(access, options.name));
  std::set<std::string> leavers;
  for (const std::string& name : users) {
    SC_TRY(FindUser(access, name));
    if (google::protobuf::erase(*group.mutable_members(), name) != 0) leavers.insert(name);
  }
  if (options.lifts_policies) return {};
  for (const pb::User& left : cluster::EffectiveUsers(access)) {
    if (!leavers.contains(left.name())) continue;
    pb::User& user = *SC_TRY(FindUser(access, left.name()));
    for (const pb::Policy& policy : group.policies()) {
      if (!Narrows(policy, left, state) || HasOneLike(left, policy)) continue;
      std::string name = policy.name();
      for (int n = 2; cluster::FindNamed(user.policies(), name) != nullptr; ++n)
        name = std::format("{}_{}", policy.name(), n);
      (*user.add_policies() = policy).set_name(name);
      options.notes.push_back(std::format(
          "{0} keeps other grants, and so stays under policy {1} of {2}. To lift it: shellcube "
          "policy remove {3} --user {0}",
          user.name(), policy.name(), group.name(), name));
    }
  }
  return {};
}

Status Leave(pb::Access& access, const pb::State& state, Options& options) {
  return TakeOut(access, state, options, options.users);
}

Status Add(pb::Access& access, const pb::State& state, Options& options) {
  SC_TRY(CheckNewName(access, options.name));
  pb::Group& group = *access.add_groups();
  group.set_name(options.name);
  group.set_token(net::RandomHex(8));
  return Join(access, state, options);
}

Status Remove(pb::Access& access, const pb::State& state, Options& options) {
  const pb::Group& removed = *SC_TRY(FindGroup(access, options.name));
  const auto shared = std::ranges::find(access.shared(), options.name, &pb::Shared::group);
  if (shared != access.shared().end()) {
    return Fail(code::kInvalid,
                std::format("{} is still shared with {}", shared->name(), options.name),
                "'shellcube group list' shows all that is. Its author or the administrator can "
                "take it back in SQL, with shellcube.unshare.");
  }
  SC_TRY(TakeOut(access, state, options, {removed.members().begin(), removed.members().end()}));
  google::protobuf::erase_if(*access.mutable_groups(),
                             [&](const pb::Group& group) { return group.name() == options.name; });
  return {};
}

// Nobody could reach it afterwards.
Status CheckHasNothing(net::Network& network, const pb::State& state, const pb::Group& group) {
  std::vector<std::string> names;
  const cluster::SectionPtr section = SC_TRY(cluster::Sections(network).Of(state, group.token()));
  for (const pb::SavedObject& object : section->objects())
    names.push_back(cluster::NameInKey(object.key()));
  for (const pb::Table& table : state.tables()) {
    if (table.derived().owner() == group.token()) names.push_back("table " + table.schema().name());
  }
  if (names.empty()) return {};
  return Fail(
      code::kInvalid,
      std::format("{} still has {}", group.name(),
                  absl::StrJoin(names | std::views::take(5), ", ")),
      "A member or the administrator can drop its tables, views and further schemas in SQL.");
}

void List(const pb::Access& access, const pb::State& state) {
  for (const pb::Group& group : access.groups()) {
    std::println("{} ({}): {}{}", group.name(),
                 group.members().empty() ? "nobody" : absl::StrJoin(group.members(), ", "),
                 DescribeGrants(group.grants(), state), DescribeQuota(group.quota_bytes()));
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
  if (edit == Leave || edit == Remove) {
    app.add_flag("--lift-policies", options->lifts_policies,
                 "Lets those who leave read their other grants without the group's policies");
  }
  return [=](const cluster::Config& config) -> Status {
    if (edit == Add) SC_TRY(CheckNewName({}, options->name));
    const auto afresh = [&](net::Network& network, pb::Access& access, pb::State& state,
                            std::uint64_t) -> Status {
      options->notes.clear();
      if (edit == Remove)
        SC_TRY(CheckHasNothing(network, state, *SC_TRY(FindGroup(access, options->name))));
      return edit(access, state, *options);
    };
    SC_TRY(ChangeAccessAndFiles(config, cluster::GroupSubject(options->name), afresh,
                                TopicsFor(edit, *options), edit == Add));
    for (const std::string& note : options->notes) spdlog::warn("{}", note);
    return {};
  };
}

const Command kAdd("group add", "Makes a group of analysts, with a schema that they share",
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
