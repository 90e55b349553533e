// The SQL users other than the administrator, their groups, and what they have shared. Every
// gateway follows these records. They are part of the state, and are committed as facts are.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/commit/change.h"
#include "proto/access.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cluster {

// As Cluster::Published, but its records are settled: see spare_access.h. That takes a commit after
// an upgrade from 0.3.0 or a recovery, and nothing otherwise. Never go by unsettled records.
Result<SnapshotPtr> PublishedWithAccess(Cluster& cluster);

// Gives edited records their order and their serial, and drops the rows that none names. Requires:
// it is called by a Mutation.
void NoteEditOfAccess(pb::State& state);

// Shared tables as of an earlier serial may have somebody who has been withdrawn.
std::uint64_t WithdrawalSerial(const pb::Access& access);

// The names of the columns that the grant lists.
std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table);

// The users, each with the grants and policies of its groups after its own. A table may then have
// several grants.
std::vector<pb::User> EffectiveUsers(const pb::Access& access);

// The state is the one that the edit is committed to. Read the records from the first argument.
using AccessEdit = std::function<Status(pb::Access&, const pb::State&)>;

// Commits the edit, and gives a published version that has it. `edit` runs again if another commit
// gets in first. After a failure that isn't the edit's own, it may or may not have been made.
// Of the options, give only the topics and the command's arrival.
Result<SnapshotPtr> EditAccess(Cluster& cluster, const AccessEdit& edit,
                               ChangeOptions options = {});

// The same for an edit that also changes State.shared_rows, with files that it tags with `change`.
using AccessAndFilesEdit = std::function<Status(pb::Access&, pb::State&, std::uint64_t change)>;
Result<SnapshotPtr> EditAccessAndFiles(Cluster& cluster, const AccessAndFilesEdit& edit,
                                       ChangeOptions options = {});

// The user or group of that name, or null.
template <class Records>
auto* FindNamed(Records& records, std::string_view name) {
  const auto found =
      std::ranges::find_if(records, [&](const auto& record) { return record.name() == name; });
  return found == records.end() ? nullptr : &*found;
}

// As a pb::Subjects has them.
inline std::string TableSubject(const std::string& name) { return "table " + name; }
inline std::string UserSubject(const std::string& name) { return "user " + name; }
inline std::string GroupSubject(const std::string& name) { return "group " + name; }
inline std::string SharedSubject(const pb::Shared& shared) {
  // A group's name has no quotes, so no two of these are alike.
  const std::string quote = shared.group().contains('.') ? "\"" : "";
  return "shared " + quote + shared.group() + quote + "." + shared.name();
}

}  // namespace shellcube::cluster
