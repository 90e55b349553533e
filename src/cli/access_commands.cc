#include "cli/access_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <ranges>

#include "cli/began.h"
#include "cli/connection.h"
#include "load/topics.h"
#include "schema/schema.h"

namespace shellcube::cli {

Status ChangeAccess(const cluster::Config& config, const std::string& subject,
                    const AccessEdit& edit, std::vector<cluster::Topic> topics, bool is_new) {
  const auto without_files = [&](net::Network&, pb::Access& access, pb::State& state,
                                 std::uint64_t) { return edit(access, state); };
  return ChangeAccessAndFiles(config, subject, without_files, std::move(topics), is_new);
}

Status ChangeAccessAndFiles(const cluster::Config& config, const std::string& subject,
                            const EditWithFiles& edit, std::vector<cluster::Topic> topics,
                            bool is_new) {
  const cluster::Topic name = load::NameTopic(subject, cluster::Order::kAny);
  if (!std::ranges::contains(topics, name.name, &cluster::Topic::name))
    topics.insert(topics.begin(), name);
  const auto arrival = std::make_shared<cluster::Arrival>(kBeganMs);
  std::vector<cluster::ChangeOptions> parts;
  for (const auto part : topics | std::views::chunk(cluster::kMostTopics)) {
    parts.push_back(
        {.purpose = "change of rights", .topics = {part.begin(), part.end()}, .arrival = arrival});
  }
  return WithCluster(config, [&](cluster::Cluster& cluster) -> Status {
    SC_TRY(cluster.Published());  // It says soon, and why, if the cluster doesn't answer.
    if (is_new) SC_TRY(CheckNamesAreFree(config, cluster, {subject}));
    std::vector<std::string> subjects;
    const auto edit_and_list = [&](pb::Access& access, pb::State& state,
                                   std::uint64_t change) -> Status {
      for (const cluster::ChangeOptions& part : parts | std::views::drop(1))
        SC_TRY(cluster::CheckArrival(cluster.catalog(), part));
      // A group's grants are given to each member's role.
      subjects = {subject};
      const auto add_members = [&] {
        for (const pb::Group& group : access.groups()) {
          if (cluster::GroupSubject(group.name()) != subject) continue;
          std::ranges::transform(group.members(), std::back_inserter(subjects),
                                 cluster::UserSubject);
        }
      };
      add_members();
      Status edited = edit(cluster.network(), access, state, change);
      add_members();
      return edited;
    };
    SC_TRY(cluster::EditAccessAndFiles(cluster, edit_and_list, parts.front()));
    return AwaitGateways(config, cluster, subjects);
  });
}

cluster::Topic TopicOf(const std::string& subject, const std::string& what) {
  return {.name = std::format("rights/{}/{}", subject, what)};
}

std::vector<cluster::Topic> TopicsOf(const std::string& subject, const std::string& set,
                                     const std::set<std::string>& items, bool gives) {
  using enum cluster::Order;
  const std::string name = TopicOf(subject, set).name;
  const std::string own = name + (gives ? "/gives" : "/takes");
  const std::string opposed = name + (gives ? "/takes" : "/gives");
  if (items.empty() || items.size() > kMostItems)
    return {{own + " some", kAdds}, {own + " all", kAdds}, {opposed + " some", kAny}};
  std::vector<cluster::Topic> topics = {{own + " some", kAdds}, {opposed + " all", kAny}};
  for (const std::string& item : items)
    topics.push_back({std::format("{}/item/{}", name, item), gives ? kAdds : kOverrides});
  return topics;
}

Status CheckNewName(const pb::Access& access, const std::string& name) {
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-.@").contains(c);
  };
  if (name.empty() || name.size() > schema::kMaxNameBytes || !std::ranges::all_of(name, allowed)) {
    return Fail(code::kInvalid, std::format("'{}' is not a user's name or a group's", name),
                "Use up to 63 ASCII letters, digits and the signs _ - . @");
  }
  if (name == cluster::kAdministrator || name == "public" || name == "none" ||
      name == "information_schema" || name.starts_with("pg_")) {
    return Fail(code::kInvalid, std::format("the name '{}' is reserved", name), "Choose another.");
  }
  if (cluster::FindNamed(access.users(), name) != nullptr) {
    return Fail(code::kDuplicate, std::format("there is already a user '{}'", name),
                "Choose another name. 'shellcube user password' gives a new password.");
  }
  if (cluster::FindNamed(access.groups(), name) != nullptr) {
    return Fail(code::kDuplicate, std::format("there is already a group '{}'", name),
                "Choose another name.");
  }
  return {};
}

Result<pb::User*> FindUser(pb::Access& access, const std::string& name) {
  if (pb::User* user = cluster::FindNamed(*access.mutable_users(), name)) return user;
  return Fail(code::kNotFound, std::format("there is no user '{}'", name),
              "'shellcube user list' shows the users, and 'shellcube user add' makes one.");
}

Result<pb::Group*> FindGroup(pb::Access& access, const std::string& name) {
  if (pb::Group* group = cluster::FindNamed(*access.mutable_groups(), name)) return group;
  return Fail(code::kNotFound, std::format("there is no group '{}'", name),
              "'shellcube group list' shows the groups, and 'shellcube group add' makes one.");
}

Result<const pb::Table*> FindLiveTable(const pb::State& state, const std::string& name) {
  if (const pb::Table* table = cluster::FindTable(state, absl::AsciiStrToLower(name))) return table;
  return Fail(code::kNotFound, std::format("there is no table '{}'", name),
              "Declare it first with 'shellcube create'.");
}

void Holder::Declare(CLI::App& app) {
  CLI::Option_group* either = app.add_option_group("Whose");
  either->add_option("--user", user, "The user's name");
  either->add_option("--group", group, "The group's name");
  either->require_option(1);
}

std::string DescribeGrants(const google::protobuf::RepeatedPtrField<pb::Grant>& grants,
                           const pb::State& state) {
  std::vector<std::string> tables;
  for (const pb::Table& table : state.tables()) {
    const auto grant = std::ranges::find(grants, table.id(), &pb::Grant::table);
    if (grant == grants.end()) continue;
    const std::vector<std::string> columns = cluster::GrantedColumns(*grant, table.schema());
    if (grant->all_columns()) {
      tables.push_back(table.schema().name());
    } else if (!columns.empty()) {
      tables.push_back(std::format("{} ({})", table.schema().name(), absl::StrJoin(columns, ", ")));
    }
  }
  return tables.empty() ? "nothing" : absl::StrJoin(tables, ", ");
}

std::string DescribeQuota(std::uint64_t bytes) {
  return bytes != 0 ? std::format("; may save {} bytes", bytes) : "";
}

ClusterAction Listing(std::function<void(const pb::Access&, const pb::State&)> print) {
  return [print = std::move(print)](const cluster::Config& config) {
    return WithCluster(config, [&](cluster::Cluster& cluster) -> Status {
      const cluster::SnapshotPtr snapshot = SC_TRY(cluster::PublishedWithAccess(cluster));
      print(snapshot->state.access(), snapshot->state);
      if (snapshot->state.access().unconfirmed()) spdlog::warn("{}", kUnconfirmedRights);
      return {};
    });
  };
}

}  // namespace shellcube::cli
