#include "cluster/catalog/users.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <ranges>

#include "cluster/catalog/change.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

constexpr const char* kPrefix = "access/1/";
constexpr const char* kSerialKey = "access/1/serial";

std::string KeyOf(const std::string& name) { return "access/1/users/" + name; }

// What the catalog holds, at one revision.
struct Records {
  pb::Access access;
  Transaction::Guard unchanged{.key = kSerialKey};

  [[nodiscard]] std::optional<pb::User> Find(const std::string& name) const {
    const auto found = std::ranges::find(access.users(), name, &pb::User::name);
    return found == access.users().end() ? std::nullopt : std::optional(*found);
  }
};

Result<Records> Read(Catalog& catalog) {
  Records records;
  for (const Entry& entry : SC_TRY(catalog.List(kPrefix))) {
    if (std::uint64_t serial = 0;
        entry.key == kSerialKey && absl::SimpleAtoi(entry.value, &serial)) {
      records.access.set_serial(serial);
      records.unchanged.revision = entry.modified;
    } else if (!records.access.add_users()->ParseFromString(entry.value)) {
      return Fail(code::kCorrupt, "the catalog's record " + entry.key + " is damaged");
    }
  }
  return records;
}

// The serial goes last, so the copy counts until the catalog has all of it.
Status PutBack(Catalog& catalog, const Records& records, const pb::Access& copy) {
  constexpr std::size_t kUsersAtOnce = 50;
  std::vector<Transaction> steps = {{.deleted_prefixes = {KeyOf("")}}};
  for (const auto some : std::views::chunk(copy.users(), kUsersAtOnce)) {
    Transaction& step = steps.emplace_back();
    for (const pb::User& user : some) {
      step.puts.push_back({.key = KeyOf(user.name()), .value = user.SerializeAsString()});
    }
  }
  steps.push_back({.puts = {{.key = kSerialKey, .value = std::to_string(copy.serial())}}});
  // Each step takes the serial's key over, which stops any other process that is doing the same.
  Transaction::Guard ours = records.unchanged;
  for (Transaction& step : steps) {
    if (&step != &steps.back()) step.puts.push_back({.key = kSerialKey, .value = "0"});
    step.guards = {ours};
    const Outcome outcome = SC_TRY(catalog.Apply(step));
    if (!outcome.applied) break;
    ours.revision = outcome.revision;
  }
  return {};
}

std::string Serialized(const std::optional<pb::User>& user) {
  return user ? user->SerializeAsString() : "";
}

}  // namespace

Result<pb::Access> ReadUsers(Catalog& catalog, const pb::State& state) {
  const pb::Access stored = SC_TRY(Read(catalog)).access;
  return stored.serial() < state.access().serial() ? state.access() : stored;
}

std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table) {
  std::vector<std::string> names;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    if (std::ranges::contains(grant.columns(), column.column->id())) names.push_back(column.name());
  }
  return names;
}

Status EditUser(Catalog& catalog, const pb::State& state, const std::string& name,
                const std::function<Status(std::optional<pb::User>&)>& edit) {
  std::optional<std::string> sent;
  while (true) {
    const Records records = SC_TRY(Read(catalog));
    if (records.access.serial() < state.access().serial()) {
      SC_TRY(PutBack(catalog, records, state.access()));
      continue;
    }
    std::optional<pb::User> user = records.Find(name);
    // A write that was sent twice fails its guard the second time.
    if (sent == Serialized(user)) return {};
    SC_TRY(edit(user));
    sent = Serialized(user);
    Transaction transaction{
        .guards = {records.unchanged},
        .puts = {{.key = kSerialKey, .value = std::to_string(records.access.serial() + 1)}}};
    if (user) {
      transaction.puts.push_back({.key = KeyOf(name), .value = *sent});
    } else {
      transaction.deleted_keys.push_back(KeyOf(name));
    }
    if (SC_TRY(catalog.Apply(transaction)).applied) return {};
  }
}

Status CopyUsersToNodes(Cluster& cluster) {
  SC_TRY(CommitChange(cluster, {.purpose = "copy of the users", .patience = 5s},
                      [&](pb::State& state) -> Result<Effect> {
                        pb::Access stored = SC_TRY(Read(cluster.catalog())).access;
                        if (stored.serial() <= state.access().serial()) return Effect::kNone;
                        *state.mutable_access() = std::move(stored);
                        return Effect::kNewLayout;
                      }));
  return {};
}

}  // namespace shellcube::cluster
