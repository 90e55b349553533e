// The SQL users other than the administrator, their groups, and what they have shared. Every
// gateway follows these records.
//
// They are edited in the catalog, so that a user can be shut out while too few nodes are up to
// commit. The cluster's state has a copy, which counts whenever the catalog has an earlier serial.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "proto/access.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cluster {

// In order of name, with the serial of the last edit.
Result<pb::Access> ReadUsers(Catalog& catalog, const pb::State& state);
// That serial alone.
Result<std::uint64_t> ReadSerial(Catalog& catalog, const pb::State& state);

// The names of the columns that the grant lists.
std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table);

// The users, each with the grants and policies of its groups after its own. A table may then have
// several grants.
std::vector<pb::User> EffectiveUsers(const pb::Access& access);

// Atomically changes some records, and gives the serial that has the change. `edit` runs again if
// another edit gets in first. Requires: the changed records fit one Transaction.
Result<std::uint64_t> EditAccess(Catalog& catalog, const pb::State& state,
                                 const std::function<Status(pb::Access&)>& edit);

// Brings the state's copy up to date. Call it after editing.
Status CopyUsersToNodes(Cluster& cluster);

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
  return "shared " + shared.group() + "." + shared.name();
}

}  // namespace shellcube::cluster
