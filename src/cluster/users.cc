#include "cluster/users.h"

#include <algorithm>

#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

constexpr const char* kPrefix = "access/1/users/";

Result<pb::User> Parse(const Entry& entry) {
  pb::User user;
  if (user.ParseFromString(entry.value)) return user;
  return Fail(code::kCorrupt, "the catalog's record " + entry.key + " is damaged");
}

}  // namespace

Result<std::vector<pb::User>> ListUsers(Catalog& catalog) {
  std::vector<pb::User> users;
  for (const Entry& entry : SC_TRY(catalog.List(kPrefix))) users.push_back(SC_TRY(Parse(entry)));
  return users;
}

std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table) {
  std::vector<std::string> names;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    if (std::ranges::contains(grant.columns(), column.column->id())) names.push_back(column.name());
  }
  return names;
}

Status EditUser(Catalog& catalog, const std::string& name,
                const std::function<Status(std::optional<pb::User>&)>& edit) {
  const std::string key = kPrefix + name;
  std::optional<Entry> entry = SC_TRY(catalog.Get(key));
  while (true) {
    std::optional<pb::User> user;
    if (entry) user = SC_TRY(Parse(*entry));
    SC_TRY(edit(user));
    const std::string value = user ? user->SerializeAsString() : "";
    Transaction transaction{.guards = {{.key = key, .revision = entry ? entry->modified : 0}}};
    if (user) {
      transaction.puts.push_back({.key = key, .value = value});
    } else {
      transaction.deleted_keys.push_back(key);
    }
    if (SC_TRY(catalog.Apply(transaction)).applied) return {};
    // A write that was sent twice fails its guard the second time.
    entry = SC_TRY(catalog.Get(key));
    if ((entry ? entry->value : "") == value) return {};
  }
}

}  // namespace shellcube::cluster
