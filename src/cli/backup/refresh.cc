#include "cli/backup/refresh.h"

#include <algorithm>
#include <format>
#include <print>

#include "backup/lineage.h"
#include "cli/backup/restore_rights.h"
#include "cli/command.h"
#include "cli/tables/table_session.h"
#include "cluster/commit/change.h"
#include "cluster/commit/standby.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

// Creating a table, or altering one, makes no new epoch.
std::uint64_t DigestOfTables(const pb::State& state) {
  std::string text;
  for (const pb::Table& table : cluster::LiveTables(state))
    text += std::format("{} {}\n", table.id(), schema::PrintSchema(table.schema()));
  return Checksum(text);
}

Status CheckHasNoChangeOfItsOwn(const pb::State& state) {
  const pb::Restore& last = cluster::LastRestore(state);
  if (!last.has_standby() && last.epoch() == state.epoch() && HasRestoredRights(state) &&
      last.has_tables_digest() && last.tables_digest() == DigestOfTables(state)) {
    return {};
  }
  return Fail(
      code::kInvalid,
      last.standby().is_promoted()
          ? "the cluster already has tables, and has been promoted"
          : "the cluster already has tables, is no standby, and may have changes of its own",
      "Nothing was restored. To make it a standby, drop its tables first.");
}

Status CheckIsNoStepBack(const pb::Restore& last, const Sequel& sequel) {
  if (!backup::Descends(sequel.latest, last)) {
    return Fail(code::kInvalid,
                "the folder's last backup did not come of the one that the cluster last restored",
                "Nothing was restored. Name the folder that its source backs up to. To follow "
                "another history, promote it and drop its tables.");
  }
  for (const pb::Restore::Notice& taken : last.notices()) {
    pb::Backup::Lineage place;
    place.set_commands(taken.commands());
    place.set_last_command(taken.last_command());
    const auto has_it = [&](const pb::Backup& one) { return backup::Descends(one, place); };
    if (has_it(sequel.latest) || std::ranges::any_of(sequel.notices, has_it)) continue;
    return Fail(code::kInvalid, "the folder lacks a withdrawal that the cluster has made",
                "Nothing was restored. Back up the source again.");
  }
  return {};
}

Status Promote(const load::Session& session) {
  SC_TRY(session.Reach());
  cluster::ChangeOptions options = session.Options("promotion", {}, pb::TABLE_LOCK_NONE);
  options.suits_standby = true;
  const auto promote = [](pb::State& state) -> Result<cluster::Effect> {
    if (!cluster::LastRestore(state).has_standby())
      return Fail(code::kInvalid, "the cluster is no standby", "It takes changes already.");
    if (!cluster::IsStandby(state)) return cluster::Effect::kNone;
    state.mutable_restores()->rbegin()->mutable_standby()->set_is_promoted(true);
    return cluster::Effect::kNewLayout;
  };
  const auto promoted = SC_TRY(session.Persist<cluster::SnapshotPtr>(
      [&] { return cluster::CommitChange(session.cluster, options, promote); }));
  const pb::Standby& was = cluster::LastRestore(promoted->state).standby();
  std::println("promoted at epoch {}", promoted->state.epoch());
  std::println(stderr,
               "note: repeat the loads, retractions and changes of rights that came after the "
               "backup of epoch {}{}",
               was.backup_epoch(), WhenTaken(was.taken_unix_s()));
  return {};
}

const Command kPromote("promote", "Makes a standby take changes, and ends its refreshes",
                       [](CLI::App& app) -> ClusterAction { return WithSession(app, Promote); });

}  // namespace

Result<bool> CheckMayRefresh(const pb::State& state, const Sequel& sequel) {
  if (!sequel.latest.has_lineage()) {
    return Fail(code::kUnsupported, "Shellcube 0.3.0 or earlier wrote the folder's last backup",
                "Back up with this release, or restore without --refresh.");
  }
  if (!cluster::IsStandby(state)) {
    if (cluster::LiveTables(state).empty()) return false;
    SC_TRY(CheckHasNoChangeOfItsOwn(state));
  }
  SC_TRY(CheckIsNoStepBack(cluster::LastRestore(state), sequel));
  return true;
}

void RecordForRefresh(const pb::State& state, const Sequel& sequel, bool is_refresh,
                      pb::Restore& record) {
  record.set_tables_digest(DigestOfTables(state));
  for (const pb::Backup& notice : sequel.notices) {
    pb::Restore::Notice& taken = *record.add_notices();
    taken.set_commands(notice.lineage().commands());
    taken.set_last_command(notice.lineage().last_command());
  }
  if (!is_refresh) return;
  pb::Standby& standby = *record.mutable_standby();
  standby.set_backup_epoch(sequel.latest.epoch());
  standby.set_taken_unix_s(sequel.latest.taken_unix_s());
  if (sequel.latest.has_erasure_version())
    standby.set_erasure_version(sequel.latest.erasure_version());
}

}  // namespace shellcube::cli
