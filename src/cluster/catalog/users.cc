#include "cluster/catalog/users.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "cluster/catalog/change.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// A program that knows only users reads all of "access/1/" as such, so later kinds are beside it.
constexpr const char* kPrefix = "access/";
constexpr const char* kSerialKey = "access/1/serial";
constexpr const char* kUsers = "access/1/users/";
constexpr const char* kGroups = "access/2/groups/";
constexpr const char* kShared = "access/2/shared/";

using Values = std::map<std::string, std::string>;  // By key.

Values ValuesOf(const pb::Access& access) {
  Values values;
  for (const pb::User& user : access.users())
    values[kUsers + user.name()] = user.SerializeAsString();
  for (const pb::Group& group : access.groups()) {
    values[kGroups + group.name()] = group.SerializeAsString();
  }
  for (const pb::Shared& shared : access.shared()) {
    values[kShared + shared.group() + "/" + shared.name()] = shared.SerializeAsString();
  }
  return values;
}

// What the catalog holds, at one revision.
struct Records {
  pb::Access access;
  Transaction::Guard unchanged{.key = kSerialKey};

  bool Add(const Entry& entry) {
    if (entry.key.starts_with(kUsers)) return access.add_users()->ParseFromString(entry.value);
    if (entry.key.starts_with(kGroups)) return access.add_groups()->ParseFromString(entry.value);
    if (entry.key.starts_with(kShared)) return access.add_shared()->ParseFromString(entry.value);
    std::uint64_t serial = 0;
    if (entry.key != kSerialKey || !absl::SimpleAtoi(entry.value, &serial)) return false;
    access.set_serial(serial);
    unchanged.revision = entry.modified;
    return true;
  }
};

Result<Records> Read(Catalog& catalog) {
  Records records;
  for (const Entry& entry : SC_TRY(catalog.List(kPrefix))) {
    if (!records.Add(entry)) {
      return Fail(code::kCorrupt, "the catalog's record " + entry.key + " is damaged");
    }
  }
  return records;
}

// The serial goes last, so the copy counts until the catalog has all of it.
Status PutBack(Catalog& catalog, const Records& records, const pb::Access& copy) {
  // Well within a Transaction's limits, unless one record alone is larger.
  constexpr std::size_t kRecordsAtOnce = 50;
  constexpr std::size_t kBytesAtOnce = 1 << 20;
  std::vector<Transaction> steps = {{.deleted_prefixes = {kUsers, kGroups, kShared}}};
  for (std::size_t bytes = kBytesAtOnce; const auto& [key, value] : ValuesOf(copy)) {
    if (bytes + value.size() > kBytesAtOnce || steps.back().puts.size() == kRecordsAtOnce) {
      steps.emplace_back();
      bytes = 0;
    }
    steps.back().puts.push_back({.key = key, .value = value});
    bytes += value.size();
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

Transaction Difference(const Values& before, const Values& after) {
  Transaction change;
  for (const auto& [key, value] : after) {
    const auto old = before.find(key);
    if (old == before.end() || old->second != value) change.puts.push_back({key, value});
  }
  for (const std::string& key : std::views::keys(before)) {
    if (!after.contains(key)) change.deleted_keys.push_back(key);
  }
  return change;
}

bool HasTakenEffect(const Transaction& change, const Values& values) {
  const auto is_stored = [&](const Transaction::Put& put) {
    return values.contains(put.key) && values.at(put.key) == put.value;
  };
  return std::ranges::all_of(change.puts, is_stored) &&
         std::ranges::none_of(change.deleted_keys,
                              [&](const std::string& key) { return values.contains(key); });
}

}  // namespace

Result<pb::Access> ReadUsers(Catalog& catalog, const pb::State& state) {
  const pb::Access stored = SC_TRY(Read(catalog)).access;
  return stored.serial() < state.access().serial() ? state.access() : stored;
}

Result<std::uint64_t> ReadSerial(Catalog& catalog, const pb::State& state) {
  Records records;
  if (const std::optional<Entry> entry = SC_TRY(catalog.Get(kSerialKey))) records.Add(*entry);
  return std::max(records.access.serial(), state.access().serial());
}

std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table) {
  std::vector<std::string> names;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    if (std::ranges::contains(grant.columns(), column.column->id())) names.push_back(column.name());
  }
  return names;
}

std::vector<pb::User> EffectiveUsers(const pb::Access& access) {
  std::vector<pb::User> users(access.users().begin(), access.users().end());
  for (pb::User& user : users) {
    for (const pb::Group& group : access.groups()) {
      if (!std::ranges::contains(group.members(), user.name())) continue;
      user.mutable_grants()->MergeFrom(group.grants());
      user.mutable_policies()->MergeFrom(group.policies());
    }
  }
  return users;
}

Result<std::uint64_t> EditAccess(Catalog& catalog, const pb::State& state,
                                 const std::function<Status(pb::Access&)>& edit) {
  std::optional<Transaction> sent;
  while (true) {
    Records records = SC_TRY(Read(catalog));
    const std::uint64_t serial = records.access.serial();
    if (serial < state.access().serial()) {
      SC_TRY(PutBack(catalog, records, state.access()));
      continue;
    }
    const Values before = ValuesOf(records.access);
    // A write that was sent twice fails its guard the second time.
    if (sent && HasTakenEffect(*sent, before)) return serial;
    SC_TRY(edit(records.access));
    Transaction transaction = sent.emplace(Difference(before, ValuesOf(records.access)));
    if (HasTakenEffect(transaction, before)) return serial;
    transaction.guards = {records.unchanged};
    transaction.puts.push_back({.key = kSerialKey, .value = std::to_string(serial + 1)});
    if (SC_TRY(catalog.Apply(transaction)).applied) return serial + 1;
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
