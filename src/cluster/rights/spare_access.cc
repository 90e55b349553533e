#include "cluster/rights/spare_access.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <format>

#include "base/random_id.h"
#include "schema/column_changes.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

using Head = pb::SpareAccess::Head;

constexpr const char* kHeadKey = "rights/1/head";
constexpr std::size_t kPartBytes = 1 << 20;  // A Transaction takes 1.5 MiB.

// Where releases up to 0.3.0 kept the records, one under each key. Nothing writes there now.
constexpr const char* kOriginals = "access/";
constexpr const char* kOriginalSerial = "access/1/serial";
constexpr const char* kOriginalUsers = "access/1/users/";
constexpr const char* kOriginalGroups = "access/2/groups/";
constexpr const char* kOriginalShared = "access/2/shared/";
constexpr std::uint32_t kOriginalsAtOnce = 2;  // Each may take 1.5 MiB, and an answer 4.

// Copies go into two slots in turn. Emptying the old one also removes what failed writers left.
std::string SlotPrefix(std::uint32_t slot) { return std::format("rights/1/{}/", slot); }
std::string PartKey(const Head& head, std::uint32_t part) {
  return std::format("{}{:016x}/{:08x}", SlotPrefix(head.slot()), head.id(), part);
}

std::unexpected<Error> Damaged(std::string_view key) {
  return Fail(code::kCorrupt, std::format("the catalog's record {} is damaged", key));
}

std::unexpected<Error> Overtaken() {
  return Fail(code::kUnavailable, "the catalog's copy of the rights is being replaced");
}

struct StoredHead {
  Head head;
  Transaction::Guard unchanged{.key = kHeadKey};
};

Result<StoredHead> ReadHead(Catalog& catalog) {
  StoredHead stored;
  if (const std::optional<Entry> entry = SC_TRY(catalog.Get(kHeadKey))) {
    if (!stored.head.ParseFromString(entry->value)) return Damaged(kHeadKey);
    stored.unchanged.revision = entry->modified;
  }
  return stored;
}

bool AddOriginal(const Entry& entry, pb::Access& access) {
  if (entry.key.starts_with(kOriginalUsers))
    return access.add_users()->ParseFromString(entry.value);
  if (entry.key.starts_with(kOriginalGroups))
    return access.add_groups()->ParseFromString(entry.value);
  if (entry.key.starts_with(kOriginalShared))
    return access.add_shared()->ParseFromString(entry.value);
  std::uint64_t serial = 0;
  if (entry.key != kOriginalSerial || !absl::SimpleAtoi(entry.value, &serial)) return false;
  access.set_serial(serial);
  return true;
}

// The first spare copy deletes them.
Result<Spare> ReadOriginals(Catalog& catalog, const Transaction::Guard& no_head) {
  Spare spare{.is_original = true};
  Transaction read{.guards = {no_head}, .read_prefixes = {kOriginals}};
  read.read_limit = kOriginalsAtOnce;
  while (true) {
    const Outcome outcome = SC_TRY(catalog.Apply(read));
    if (!outcome.applied) return Overtaken();
    if (outcome.reads[0].empty()) return spare;
    for (const Entry& entry : outcome.reads[0]) {
      if (!AddOriginal(entry, *spare.copy.mutable_access())) return Damaged(entry.key);
      read.read_after = entry.key;
    }
  }
}

// False if another copy got in first.
Result<bool> Write(Catalog& catalog, const StoredHead& old, const pb::SpareAccess& copy) {
  const std::string bytes = copy.SerializeAsString();
  Head head;
  head.set_serial(copy.access().serial());
  head.set_slot(old.head.slot() ^ 1U);
  head.set_id(RandomId());
  for (std::size_t start = 0;; start += kPartBytes) {
    Transaction step{.guards = {old.unchanged},
                     .puts = {{PartKey(head, head.parts()), bytes.substr(start, kPartBytes)}}};
    head.set_parts(head.parts() + 1);
    const bool is_last = start + kPartBytes >= bytes.size();
    if (is_last) {
      step.puts.push_back({kHeadKey, head.SerializeAsString()});
      step.deleted_prefixes = {SlotPrefix(old.head.slot()), kOriginals};
    }
    const bool applied = SC_TRY(catalog.Apply(step)).applied;
    if (!applied || is_last) return applied;
  }
}

// The keys of a pb::Grantable.
std::string GrantableKey(std::uint32_t table) { return std::to_string(table); }
std::string GrantableKey(std::uint32_t table, std::uint32_t column) {
  return std::format("{}.{}", table, column);
}

pb::Grantable GrantableIn(const pb::State& state) {
  pb::Grantable grantable;
  auto& names = *grantable.mutable_names();
  for (const pb::Table& table : LiveTables(state)) {
    names[GrantableKey(table.id())] = table.schema().name();
    for (const schema::ColumnRef& column : schema::Columns(table.schema()))
      names[GrantableKey(table.id(), column.column->id())] = schema::FirstName(*column.column);
  }
  return grantable;
}

// Leaves only the grants on those tables and columns whose keys pass.
void FilterGrants(pb::Access& access, const std::function<bool(const std::string&)>& passes) {
  const auto filter = [&](auto& holders) {
    for (auto& holder : holders) {
      google::protobuf::erase_if(*holder.mutable_grants(), [&](const pb::Grant& grant) {
        return !passes(GrantableKey(grant.table()));
      });
      for (pb::Grant& grant : *holder.mutable_grants()) {
        google::protobuf::erase_if(*grant.mutable_columns(), [&](std::uint32_t column) {
          return !passes(GrantableKey(grant.table(), column));
        });
      }
    }
  };
  filter(*access.mutable_users());
  filter(*access.mutable_groups());
}

pb::SpareAccess SpareOf(const pb::State& state) {
  pb::SpareAccess copy;
  pb::Access& access = *copy.mutable_access() = state.access();
  access.clear_site_files();
  // The catalog's files are beyond the reach of a purge.
  for (pb::Shared& shared : *access.mutable_shared()) {
    pb::Shared stub;
    stub.set_group(shared.group());
    stub.set_name(shared.name());
    stub.set_token(shared.token());
    shared = std::move(stub);
  }
  const pb::Grantable grantable = GrantableIn(state);
  FilterGrants(access, [&](const std::string& key) {
    if (!grantable.names().contains(key)) return false;
    (*copy.mutable_granted()->mutable_names())[key] = grantable.names().at(key);
    return true;
  });
  return copy;
}

}  // namespace

Result<Spare> ReadSpare(Catalog& catalog) {
  const StoredHead stored = SC_TRY(ReadHead(catalog));
  if (stored.head.parts() == 0) return ReadOriginals(catalog, stored.unchanged);
  std::string bytes;
  for (std::uint32_t part = 0; part < stored.head.parts(); ++part) {
    const std::optional<Entry> entry = SC_TRY(catalog.Get(PartKey(stored.head, part)));
    if (!entry) return Overtaken();
    bytes += entry->value;
  }
  Spare spare;
  if (!spare.copy.ParseFromString(bytes)) return Damaged(kHeadKey);
  return spare;
}

Status SaveSpare(Cluster& cluster) {
  while (true) {
    // In this order, so that a writer that stalls can't put an older copy over a later one.
    const StoredHead stored = SC_TRY(ReadHead(cluster.catalog()));
    const SnapshotPtr published = SC_TRY(cluster.Published());
    const pb::Access& access = published->state.access();
    if (!access.settled() || access.serial() == stored.head.serial()) return {};
    if (SC_TRY(Write(cluster.catalog(), stored, SpareOf(published->state)))) return {};
  }
}

void Unsettle(pb::State& state) {
  pb::Access& access = *state.mutable_access();
  if (!access.has_recovery()) {
    access.mutable_recovery()->set_serial(access.serial());
    *access.mutable_recovery()->mutable_grantable() = GrantableIn(state);
  }
  access.set_settled(false);
  access.set_unconfirmed(true);
  access.set_serial(std::max(access.serial() + 1, state.version()));
}

void Settle(pb::State& state, Spare spare) {
  pb::Access& access = *state.mutable_access();
  pb::Access& later = *spare.copy.mutable_access();
  const pb::Grantable grantable =
      access.has_recovery() ? access.recovery().grantable() : GrantableIn(state);
  const bool is_taken =
      later.serial() >= (access.has_recovery() ? access.recovery().serial() : access.serial());
  if (is_taken) {
    access.set_serial(std::max(access.serial(), later.serial()));
    access.mutable_users()->Swap(later.mutable_users());
    access.mutable_groups()->Swap(later.mutable_groups());
    if (spare.is_original) access.mutable_shared()->Swap(later.mutable_shared());
  }
  const bool has_names = is_taken && !spare.is_original;
  if (has_names) {
    google::protobuf::erase_if(*access.mutable_shared(), [&](const pb::Shared& own) {
      return std::ranges::none_of(later.shared(), [&](const pb::Shared& stub) {
        return stub.group() == own.group() && stub.name() == own.name() &&
               stub.token() == own.token();
      });
    });
  }
  const auto& granted = spare.copy.granted().names();
  const auto survives = [&](const std::string& key) {
    return grantable.names().contains(key) &&
           (!has_names || (granted.contains(key) && granted.at(key) == grantable.names().at(key)));
  };
  FilterGrants(access, survives);
  // With no user or group, there is no right that a lost edit could have taken away.
  if (access.users().empty() && access.groups().empty()) access.clear_unconfirmed();
  access.clear_recovery();
  access.clear_withdrawal_serial();
  access.set_settled(true);
}

}  // namespace shellcube::cluster
