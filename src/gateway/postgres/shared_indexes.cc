#include "gateway/postgres/shared_indexes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>

#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {
namespace {

// The last column drops it.
constexpr const char* kIndexes = R"(
  SELECT oid, oid::regclass, coalesce(
    (SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname)
     FROM pg_constraint WHERE conindid = pg_class.oid AND contype IN ('p', 'u', 'x')),
    format('DROP INDEX %s', oid::regclass))
  FROM pg_class JOIN pg_index ON indexrelid = oid
  WHERE relkind = 'i' AND (relowner = '"shellcube keeper"'::regrole
      OR indrelid IN (SELECT object FROM "shellcube private".saved WHERE has_ids))
    AND relnamespace <> 'pg_toast'::regnamespace)";

constexpr std::string_view kLockTimeout = "55P03";
// Readers are never held up for longer. `status` names transactions that outlast it.
constexpr std::chrono::milliseconds kMostPatience = std::chrono::minutes(1);

Status RebuildOrDrop(PostgresSession& session, const std::string& name, const std::string& drop,
                     std::chrono::milliseconds patience) {
  const std::string patiently = std::format("SET LOCAL lock_timeout = {}; ", patience.count());
  const auto rebuilt = session.Run(patiently + "REINDEX INDEX " + name);
  if (rebuilt) return {};
  if (MayPass(rebuilt.error())) return std::unexpected(rebuilt.error());
  SC_TRY(session.Run(patiently + drop));
  // The message may quote a row.
  spdlog::warn("dropped the index {}, which may have withdrawn values and can't be rebuilt ({})",
               name, rebuilt.error().sqlstate);
  return {};
}

}  // namespace

Status SharedIndexes::Rebuild(PostgresSession& session, std::uint64_t erasure) {
  if (std::exchange(erasure_, erasure) != erasure) {
    for (auto& [oid, index] : indexes_) index.is_rebuilt = false;
  }
  Status outcome;
  for (const auto& row : SC_TRY(session.Run(kIndexes))) {
    Progress& index = indexes_[row[0]];
    if (index.is_rebuilt) continue;
    std::set<std::string> holders;
    for (const auto& holder : SC_TRY(
             session.Run(std::format("{} AND indexrelid = {}", kHoldersOfSharedIndexes, row[0]))))
      holders.insert(holder[1]);
    if (std::ranges::any_of(holders,
                            [&](const auto& one) { return index.holders.contains(one); })) {
      outcome = Fail(code::kUnavailable, "a transaction holds the index " + row[1]);
      continue;
    }
    const Status tried = RebuildOrDrop(session, row[1], row[2], index.patience);
    if (tried) {
      index = {.is_rebuilt = true};
      continue;
    }
    outcome = tried;
    if (!tried.error().Is(kLockTimeout)) continue;
    index.holders = std::move(holders);
    index.patience = std::min(2 * index.patience, kMostPatience);
  }
  if (outcome) indexes_.clear();
  return outcome;
}

}  // namespace shellcube::gateway
