// The SQL users other than the administrator. Every gateway follows these records.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/catalog.h"
#include "proto/access.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cluster {

// In order of name.
Result<std::vector<pb::User>> ListUsers(Catalog& catalog);

// The names of the columns that the grant lists.
std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table);

// Atomically adds, alters or removes one user. `edit` gets no value if there is no such user, and
// runs again if another edit gets in first.
Status EditUser(Catalog& catalog, const std::string& name,
                const std::function<Status(std::optional<pb::User>&)>& edit);

}  // namespace shellcube::cluster
