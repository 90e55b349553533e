#include "backup/lineage.h"

#include <algorithm>
#include <ranges>

#include "cluster/snapshot.h"
#include "load/erasure/identity.h"

namespace shellcube::backup {
namespace {

// Whether a history of commands has come by the place that `earlier` names.
bool Passes(const google::protobuf::RepeatedField<std::uint32_t>& commands, const auto& earlier) {
  const auto count = static_cast<int>(earlier.commands());
  return count <= commands.size() && (count == 0 || commands[count - 1] == earlier.last_command());
}

}  // namespace

void SetLineage(pb::Backup& backup, const pb::State& state) {
  pb::Backup::Lineage& lineage = *backup.mutable_lineage();
  lineage.set_commands(state.commands_size());
  if (!state.commands().empty()) lineage.set_last_command(*state.commands().rbegin());
  *backup.mutable_commands() = state.commands();
}

bool Descends(const pb::State& state, const pb::Backup& backup) {
  return backup.has_lineage() && Passes(state.commands(), backup.lineage());
}

bool Descends(const pb::Backup& backup, const pb::Backup::Lineage& place) {
  return Passes(backup.commands(), place);
}

bool Descends(const pb::Backup& backup, const pb::Restore& restore) {
  if (backup.cluster() != restore.cluster() || !backup.has_lineage()) return false;
  const bool is_same = backup.lineage().commands() == restore.commands() &&
                       backup.lineage().last_command() == restore.last_command();
  return is_same || Passes(backup.commands(), restore);
}

const pb::Table* Successor(const pb::Table& table, const pb::Backup& backup) {
  const pb::ErasureRecord identity = load::IdentityOf(table);
  const bool is_nameless = table.uid() == 0 && table.batch_log().empty();
  // A release that dates its drops gives each new table a uid. One without was then restored, and
  // has another id.
  const bool may_be_restored = std::ranges::any_of(backup.dropped_tables(), [&](const auto& one) {
    return one.table() == identity.table() && one.uid() == 0 && one.dropped_unix_s() != 0;
  });
  for (const pb::Table& other : cluster::LiveTables(backup)) {
    const bool has_its_id = other.id() == table.id() || (may_be_restored && other.uid() == 0);
    if (is_nameless ? has_its_id && other.schema().name() == identity.table()
                    : load::IsSameTable(identity, load::IdentityOf(other))) {
      return &other;
    }
  }
  return nullptr;
}

Result<bool> Covers(const BackupFolder& folder, const pb::Backup& later, const pb::Backup& backup) {
  for (const pb::Table& table : cluster::LiveTables(backup)) {
    const pb::ErasureRecord then = SC_TRY(folder.RecordOf(table));
    const auto was_dropped = [&](const pb::ErasureRecord& dropped) {
      return dropped.dropped_epoch() > backup.epoch() && load::IsSameTable(dropped, then) &&
             (dropped.is_partial() || load::HasRemovals(dropped, then));
    };
    if (std::ranges::any_of(later.dropped_tables(), was_dropped)) continue;
    const pb::Table* successor = Successor(table, later);
    if (successor == nullptr) {
      // A drop takes an epoch, and 0.2.0 kept no other record of one.
      if (later.epoch() == backup.epoch()) return false;
      continue;
    }
    const auto first = successor->batch_log() | std::views::take(table.batch_log_size());
    if (!std::ranges::equal(first, table.batch_log(), load::IsSameCommit) ||
        !load::HasRemovals(SC_TRY(folder.RecordOf(*successor)), then)) {
      return false;
    }
  }
  return true;
}

}  // namespace shellcube::backup
