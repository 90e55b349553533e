// The command that fills a cluster from a backup.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <optional>
#include <print>
#include <ranges>
#include <span>

#include "backup/backup_folder.h"
#include "backup/erase_again.h"
#include "backup/erase_from_derived.h"
#include "backup/withdrawal_notices.h"
#include "base/test_point.h"
#include "cli/await_gateways.h"
#include "cli/backup/refresh.h"
#include "cli/backup/restore_tables.h"
#include "cli/backup/sequel.h"
#include "cli/backup_places.h"
#include "cli/command.h"
#include "cli/tables/table_session.h"
#include "cluster/commit/change.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/standby.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared.h"
#include "cluster/saved/saved_rows.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/shape_logs.h"
#include "load/session.h"
#include "load/topics.h"

namespace shellcube::cli {
namespace {

std::optional<backup::Doubtful> ChoiceIn(std::string_view option) {
  if (option.empty()) return std::nullopt;
  return option == "apply" ? backup::Doubtful::kApply : backup::Doubtful::kIgnore;
}

struct RestoreOptions {
  backup::Location location;
  std::optional<std::uint64_t> epoch;
  // These are empty unless the operator has chosen.
  std::string table;
  std::string rights;
  std::string doubtful;
  bool as_it_was = false;
  bool refresh = false;

  [[nodiscard]] Scope scope() const {
    if (refresh) return Scope::kRefresh;
    return table.empty() ? Scope::kAll : Scope::kOneTable;
  }
};

// The chosen backup, and what came after it.
struct Source {
  const backup::BackupFolder& folder;
  const pb::Backup& backup;
  const Sequel& sequel;
  const RestoreOptions& options;
};

Result<backup::BackupFolder::Manifest> Choose(
    const std::vector<backup::BackupFolder::Manifest>& manifests, const RestoreOptions& options) {
  if (manifests.empty()) {
    return Fail(code::kNotFound, std::format("{} holds no finished backup", options.location.path));
  }
  const std::uint64_t epoch = options.epoch.value_or(manifests.back().epoch);
  const auto found =
      std::ranges::find_last(manifests, epoch, &backup::BackupFolder::Manifest::epoch);
  if (found.empty()) {
    return Fail(code::kNotFound, std::format("the folder has no backup of epoch {}", epoch),
                std::format("It has {}.", absl::StrJoin(backup::EpochsOf(manifests), ", ")));
  }
  return found.front();
}

std::unexpected<Error> ChangedMeanwhile() {
  return Fail(code::kConflict, "the cluster was changed meanwhile", "Run the same command again.");
}

// What the outcome depends on: the chosen backup, the folder's last, and the operator's choices.
std::string NameOf(const Source& source) {
  const auto name = [](const pb::Backup& one) {
    return std::format("{}/{:x}", one.epoch(),
                       one.has_lineage() ? one.lineage().last_command() : one.taken_unix_s());
  };
  const RestoreOptions& options = source.options;
  std::string all = name(source.backup) + " " + name(source.sequel.latest);
  for (const pb::Backup& notice : source.sequel.notices) all += " " + name(notice);
  for (const std::string& choice : {options.rights, options.doubtful}) {
    if (!choice.empty()) all += " " + choice;
  }
  if (!options.table.empty()) all += " table " + options.table;
  return options.refresh ? all + " refresh" : all;
}

// Whether an earlier try committed, and no fact has changed since.
bool IsRestored(const pb::State& state, const Source& source) {
  const pb::Restore& last = cluster::LastRestore(state);
  return last.cluster() == source.backup.cluster() && last.source() == NameOf(source) &&
         (source.options.refresh ? cluster::IsStandby(state) : last.epoch() == state.epoch());
}

Status CheckHasRoom(const pb::State& state, const Source& source) {
  if (const std::string& table = source.options.table; !table.empty()) {
    if (cluster::FindTable(state, table) == nullptr) return {};
    return Fail(code::kDuplicate, std::format("the cluster already has a table '{}'", table),
                "Drop it first.");
  }
  if (cluster::LiveTables(state).empty()) return {};
  const pb::Restore& last = cluster::LastRestore(state);
  if (last.cluster() == source.backup.cluster() && last.source() == NameOf(source)) {
    return Fail(code::kInvalid,
                "the cluster already has tables: it has restored this backup whole, and its "
                "facts have changed since",
                "Nothing is left to restore. To undo those changes, use a new cluster.");
  }
  return Fail(
      code::kInvalid, "the cluster already has tables",
      "Restore into a new cluster, or drop its tables first. Or see --table and --refresh.");
}

// Whether it replaces an earlier restore's tables and rights. It fails if it may do neither that
// nor add its own.
Result<bool> Follows(const pb::State& state, const Source& source) {
  if (source.options.refresh) return CheckMayRefresh(state, source.sequel);
  SC_TRY(CheckHasRoom(state, source));
  return false;
}

// Requires: the state has the backup's tables.
Result<RightsOf> WhoseRights(const pb::State& state, const Source& source, bool follows) {
  const RestoreOptions& options = source.options;
  if (options.rights == "backup") return follows ? RightsOf::kSource : RightsOf::kBackup;
  RightsOf whose = RightsOf::kCluster;
  if (options.rights.empty() && options.table.empty())
    whose = follows ? RightsOf::kSource : SC_TRY(LaterRights(state, source.backup, source.sequel));
  if (whose != RightsOf::kCluster || !options.refresh) return whose;
  return Fail(code::kInvalid, "a standby can't keep users and groups of its own",
              "Nothing was restored. Add '--rights backup' to replace them by the backup's.");
}

// The cluster's records of who has left. Those of its present tables come last.
Result<pb::State> RecordsOf(const load::Session& session, pb::State state, const Sequel& sequel,
                            Scope scope, bool follows) {
  if (follows) ForgetOutdone(sequel, state);
  if (scope != Scope::kOneTable) return state;
  cluster::Files files(session.cluster.network(), state.nodes());
  state.mutable_dropped_tables()->MergeFrom(
      SC_TRY(backup::NoticeOf(session.config.id, files, state)).withdrawn());
  return state;
}

Status CheckUndoIsMeant(const Sequel& sequel, const pb::Backup& backup,
                        const RestoreOptions& options) {
  if (options.as_it_was || sequel.retractions.undone.empty()) return {};
  return Fail(code::kInvalid,
              std::format("restoring epoch {} would undo what was done since: {}", backup.epoch(),
                          absl::StrJoin(sequel.retractions.undone, "; ")),
              "Nothing was restored. Add --as-it-was to have those facts back, and then repeat "
              "what should stand, or choose a later epoch.");
}

// Whether a refresh may take away anything that must then be purged.
bool MayErase(const pb::Restore& last, const pb::Backup& backup, const Prepared& prepared) {
  return prepared.has_erased || !last.standby().has_erasure_version() ||
         !backup.has_erasure_version() ||
         last.standby().erasure_version() != backup.erasure_version() ||
         std::ranges::any_of(backup.tables(), cluster::AwaitsPurge);
}

// Gives the state the users and all that goes with them, less the withdrawn.
Result<std::vector<std::string>> TakeRights(net::Network& network, std::uint64_t change,
                                            const Source& source, RightsOf whose, pb::State& state,
                                            pb::Restore& record, backup::Stored& stored) {
  // Also from those that are about to be replaced, so that their copies are purged.
  SC_TRY(cluster::ReviewShared(network, change, state));
  if (std::ranges::any_of(state.access().shared(), [&](const pb::Shared& shared) {
        return cluster::MayKeepWithdrawn(shared, state);
      })) {
    cluster::NoteDeletion(state);
  }
  pb::State before;
  *before.mutable_shared_rows() = state.shared_rows();
  std::vector<std::string> notes =
      RestoreRights(whose, source.backup, source.sequel, state, record);
  if (whose == RightsOf::kSource) KeepPlaces(before, state);
  cluster::AssignHomes(state);
  cluster::Files files(network, state.nodes());
  SC_TRY(backup::StoreFiles(source.folder, files, change, state, stored));
  SC_TRY(cluster::ReviewShared(network, change, state));
  SC_TRY(cluster::DeleteFromSaved(
      network, change, state,
      cluster::Withdrawn(network, state, cluster::Withdrawn::For::kEarlierShare)));
  // Marks have a table rewritten, so a routine refresh spares those that it has just brought.
  const bool is_routine = whose == RightsOf::kSource && source.sequel.notices.empty();
  SC_TRY(backup::EraseFromDerived(files, /*spares_restored=*/is_routine, state));
  for (const Error& aside : cluster::SetAsideShares(state.access()))
    notes.push_back("warning: " + aside.Text());
  return notes;
}

// Tables, users and the record that it was done are one commit, so nothing is ever left owing.
Status Commit(net::Network& network, cluster::Change& change, const Source& source, RightsOf whose,
              Prepared& prepared) {
  const pb::Backup& backup = source.backup;
  const Scope scope = source.options.scope();
  const backup::Stored of_tables = prepared.stored;
  std::vector<std::string> notes;
  SC_TRY(change.Commit([&](pb::State& state) -> Result<cluster::Effect> {
    const bool follows = SC_TRY(Follows(state, source));
    const pb::Restore last = cluster::LastRestore(state);
    if (!Install(prepared, change.base()->state, scope, state) ||
        SC_TRY(WhoseRights(state, source, follows)) != whose) {
      return ChangedMeanwhile();
    }
    pb::Restore record;
    prepared.stored = of_tables;
    notes = SC_TRY(TakeRights(network, change.id(), source, whose, state, record, prepared.stored));
    if (follows && MayErase(last, backup, prepared)) {
      cluster::NoteDeletion(state);
      state.set_withdrawal_version(state.version() + 1);
    }
    // Committing adds one. The same facts get the backup's own epoch, unless the cluster is past
    // it.
    const std::uint64_t wanted = backup.epoch() + (prepared.has_erased ? 1 : 0);
    const bool has_same_facts =
        wanted == 0 || (follows && last.has_standby() && !prepared.has_erased &&
                        last.standby().backup_epoch() == backup.epoch());
    if (wanted > state.epoch()) state.set_epoch(wanted - 1);
    record.set_cluster(backup.cluster());
    record.set_source(NameOf(source));
    record.set_epoch(state.epoch() + (has_same_facts ? 0 : 1));
    RecordForRefresh(state, source.sequel, source.options.refresh, record);
    if (follows) state.mutable_restores()->RemoveLast();
    *state.add_restores() = std::move(record);
    return has_same_facts ? cluster::Effect::kNewLayout : cluster::Effect::kNewEpoch;
  }));
  for (const std::string& note : notes) std::println(stderr, "{}", note);
  return {};
}

std::vector<std::string> SubjectsOf(const pb::Backup& backup, const pb::Backup& latest,
                                    RightsOf whose) {
  std::vector<std::string> subjects;
  for (const pb::Table& table : cluster::LiveTables(backup)) {
    subjects.push_back(cluster::TableSubject(table.schema().name()));
  }
  if (whose == RightsOf::kCluster) return subjects;
  for (const pb::User& user : latest.users()) {
    subjects.push_back(cluster::UserSubject(user.name()));
  }
  for (const pb::Group& group : latest.groups()) {
    subjects.push_back(cluster::GroupSubject(group.name()));
  }
  return subjects;
}

void Report(const Source& source) {
  const Sequel& sequel = source.sequel;
  for (const auto& [index, saved] : std::views::enumerate(source.backup.tables())) {
    const backup::Removals& removals = sequel.erasures.of(static_cast<int>(index));
    for (const std::string& line : backup::Describe(saved, removals)) std::println("{}", line);
  }
  for (const std::string& line : sequel.retractions.undone) std::println("undone: {}", line);
  for (const std::string& line : sequel.retractions.of_later_batches)
    std::println(stderr, "note: after this epoch, {}. Repeat that if you repeat its loads.", line);
  if (sequel.is_complete || source.options.refresh) return;
  const pb::Backup& latest = sequel.latest;
  std::println(stderr,
               "warning: whoever was withdrawn after epoch {}{} is back, unless `withdraw` could "
               "tell the folder, as is whatever was retracted, revoked or removed since. Repeat "
               "those commands, which logs/changes.jsonl lists where they ran.",
               latest.epoch(), WhenTaken(latest.taken_unix_s()));
}

// Gives the subjects that the gateways must then show.
Result<std::vector<std::string>> RestoreOnce(const load::Session& session,
                                             const backup::BackupFolder& folder,
                                             const pb::Backup& backup, Sequel& sequel,
                                             const RestoreOptions& options) {
  const Source source{.folder = folder, .backup = backup, .sequel = sequel, .options = options};
  cluster::Cluster& cluster = session.cluster;
  const auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = std::format("restore of epoch {}", backup.epoch()),
                .topics = {load::NameTopic("", cluster::Order::kAdds)},
                .arrival = session.arrival,
                .suits_standby = options.refresh}));
  const pb::State& base = change->base()->state;
  const Scope scope = options.scope();
  if (IsRestored(base, source)) {
    std::println(stderr, "note: the cluster has restored this backup already, so nothing changes");
    return SubjectsOf(backup, sequel.latest,
                      scope == Scope::kOneTable ? RightsOf::kCluster : RightsOf::kBackup);
  }
  // The commit asks again. These refuse before any file is sent.
  const bool follows = SC_TRY(Follows(base, source));
  SC_TRY(AddCluster(session.config.id, SC_TRY(RecordsOf(session, base, sequel, scope, follows)),
                    backup, ChoiceIn(options.doubtful), sequel));
  const RightsOf whose =
      SC_TRY(WhoseRights(WithTables(base, backup, scope).state, source, follows));
  SC_TRY(CheckUndoIsMeant(sequel, backup, options));
  std::vector<std::string> subjects = SubjectsOf(backup, sequel.latest, whose);
  SC_TRY(CheckNamesAreFree(session.config, cluster, subjects));

  Prepared prepared =
      SC_TRY(Prepare(cluster.network(), *change, folder, backup, sequel, scope, whose));
  SC_TRY(FailPoint("restore.stored"));
  SC_TRY(Commit(cluster.network(), *change, source, whose, prepared));
  SC_TRY(FailPoint("restore.committed"));
  if (options.refresh) {
    std::println("fetched {}, {} bytes", Counted(prepared.stored.files, "file"),
                 prepared.stored.bytes);
  }
  cluster::RestoreShapes(session.config, cluster.network(), backup,
                         [&](std::uint32_t saved) { return prepared.ids[saved]; });
  return subjects;
}

Status Restore(const load::Session& session, const RestoreOptions& options) {
  const auto folder = SC_TRY(backup::BackupFolder::Open(
      options.location, options.refresh ? backup::Access::kBeside : backup::Access::kRead));
  std::vector<pb::Backup> notices = SC_TRY(folder.ReadNotices());
  const auto manifests = SC_TRY(folder.Manifests());
  const backup::BackupFolder::Manifest chosen = SC_TRY(Choose(manifests, options));
  pb::Backup backup = SC_TRY(folder.ReadManifest(chosen));
  if (!options.table.empty()) SC_TRY(Narrow(backup, options.table));
  const std::span later(std::ranges::upper_bound(manifests, chosen), manifests.end());
  Sequel sequel = SC_TRY(ReadSequel(folder, backup, later, std::move(notices)));

  cluster::Cluster& cluster = session.cluster;
  SC_TRY(session.Reach());
  SC_TRY(
      session.Persist<cluster::SnapshotPtr>([&] { return cluster::PublishedWithAccess(cluster); }));
  std::vector<std::string> awaited = SC_TRY(RestoreOnce(session, folder, backup, sequel, options));
  // It publishes an earlier try, and saves the spare copy of the users.
  const cluster::SnapshotPtr restored =
      SC_TRY(cluster::EditAccess(cluster, [](pb::Access&, const pb::State&) { return Status(); }));
  // A standby may have its own.
  if (const Status told = options.refresh ? TellBackups(session.config, cluster) : Status(); !told)
    std::println(stderr, "warning: {}", told.error().Text());
  Report({.folder = folder, .backup = backup, .sequel = sequel, .options = options});
  for (const pb::Shared& shared : restored->state.access().shared()) {
    if (shared.shard() != 0) awaited.push_back(cluster::SharedSubject(shared));
  }
  awaited.emplace_back(cluster::kRestoredSubject);
  SC_TRY(AwaitGateways(session.config, cluster, awaited));
  std::println("restored epoch {} of the backup; the cluster is at epoch {}", backup.epoch(),
               restored->state.epoch());
  return {};
}

const Command kRestore(
    "restore", "Fills a cluster, of any size, from a backup", [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<RestoreOptions>();
      app.add_option("--from", options->location.path, "The backup folder, or s3://BUCKET/PREFIX")
          ->type_name(kFolderOrUrl)
          ->required();
      app.add_option("--key-file", options->location.key_file,
                     "The key that the backup was encrypted with")
          ->type_name("FILE");
      CLI::Option* epoch =
          app.add_option("--epoch", options->epoch, "The epoch to restore, if not the latest");
      CLI::Option* rights =
          app.add_option("--rights", options->rights,
                         "Whose users, groups, grants, policies and shared tables are kept")
              ->check(CLI::IsMember({"backup", "cluster"}));
      CLI::Option* table =
          app.add_option("--table", options->table, "Restores only this table, beside the others")
              ->type_name("NAME")
              ->excludes(rights);
      app.add_flag("--refresh", options->refresh,
                   "Makes the cluster a standby, or brings one up to date while it answers")
          ->excludes(epoch, table);
      app.add_option("--doubtful-withdrawals", options->doubtful,
                     "What to do with withdrawals that may not be meant for these tables")
          ->check(CLI::IsMember({"apply", "ignore"}));
      app.add_flag("--as-it-was", options->as_it_was,
                   "Restores the epoch though later retractions or corrections have changed it");
      return WithSession(
          app, [options](const load::Session& session) { return Restore(session, *options); });
    });

}  // namespace
}  // namespace shellcube::cli
