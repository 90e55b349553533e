// What the commands for users, groups and policies have in common.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "cli/await_gateways.h"
#include "cli/command.h"
#include "cluster/commit/arrivals.h"
#include "cluster/rights/users.h"

namespace shellcube::cli {

using cluster::AccessEdit;

inline constexpr std::string_view kUnconfirmedRights =
    "analysts can read nothing, since 'recover' or 'restore' may have undone changes of rights or "
    "withdrawals. Repeat any that are missing, and run 'shellcube user confirm'.";

// Makes the edit, and returns once every live gateway shows it. `subject` is as in a pb::Subjects.
// If it `is_new`, no object made in SQL may have its name. Topics past kMostTopics don't guard the
// commit, so those must be of Order::kAny, and noted only by commands that commit.
Status ChangeAccess(const cluster::Config& config, const std::string& subject,
                    const AccessEdit& edit, std::vector<cluster::Topic> topics,
                    bool is_new = false);

// The same for an edit that is as a cluster::AccessAndFilesEdit.
using EditWithFiles =
    std::function<Status(net::Network&, pb::Access&, pb::State&, std::uint64_t change)>;
Status ChangeAccessAndFiles(const cluster::Config& config, const std::string& subject,
                            const EditWithFiles& edit, std::vector<cluster::Topic> topics,
                            bool is_new = false);

// For something that each command replaces whole, such as a password.
cluster::Topic TopicOf(const std::string& subject, const std::string& what);
// For a command that gives or takes some items of a set, or with none listed, all.
std::vector<cluster::Topic> TopicsOf(const std::string& subject, const std::string& set,
                                     const std::set<std::string>& items, bool gives);
// More are taken for all.
inline constexpr std::size_t kMostItems = cluster::kMostTopics / 2 - 5;

// Fails unless a new user or group can have the name.
Status CheckNewName(const pb::Access& access, const std::string& name);

Result<pb::User*> FindUser(pb::Access& access, const std::string& name);
Result<pb::Group*> FindGroup(pb::Access& access, const std::string& name);
Result<const pb::Table*> FindLiveTable(const pb::State& state, const std::string& name);

// A user or a group, as --user or --group names it.
struct Holder {
  std::string user;
  std::string group;

  void Declare(CLI::App& app);
  [[nodiscard]] std::string subject() const {
    return group.empty() ? cluster::UserSubject(user) : cluster::GroupSubject(group);
  }

  // `edit` takes a pb::User or a pb::Group.
  Status Edit(pb::Access& access, const auto& edit) const {
    if (group.empty()) return edit(*SC_TRY(FindUser(access, user)));
    return edit(*SC_TRY(FindGroup(access, group)));
  }
};

// As "visits (sex, cost), labs", or "nothing".
std::string DescribeGrants(const google::protobuf::RepeatedPtrField<pb::Grant>& grants,
                           const pb::State& state);

// Ends a line of a list. Empty for the default.
std::string DescribeQuota(std::uint64_t bytes);

// A command that prints something of the records, and changes nothing.
ClusterAction Listing(std::function<void(const pb::Access&, const pb::State&)> print);

}  // namespace shellcube::cli
