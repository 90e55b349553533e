// The SQL users other than the administrator. Every gateway follows these records.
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

// The names of the columns that the grant lists.
std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table);

// Atomically adds, alters or removes one user. `edit` gets no value if there is no such user, and
// runs again if another edit gets in first.
Status EditUser(Catalog& catalog, const pb::State& state, const std::string& name,
                const std::function<Status(std::optional<pb::User>&)>& edit);

// Brings the state's copy up to date. Call it after editing.
Status CopyUsersToNodes(Cluster& cluster);

// As a pb::Subjects has them.
inline std::string TableSubject(const std::string& name) { return "table " + name; }
inline std::string UserSubject(const std::string& name) { return "user " + name; }

}  // namespace shellcube::cluster
