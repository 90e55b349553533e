// The command that fills a new cluster from a backup.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <optional>
#include <print>
#include <ranges>
#include <set>
#include <span>

#include "backup/backup_folder.h"
#include "backup/erase_again.h"
#include "base/parallel.h"
#include "cli/await_gateways.h"
#include "cli/backup/restore_rights.h"
#include "cli/backup/sequel.h"
#include "cli/command.h"
#include "cli/tables/table_session.h"
#include "cluster/commit/change.h"
#include "cluster/erasure/marking.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/shape_logs.h"
#include "load/erasure/records.h"
#include "load/session.h"
#include "load/topics.h"

namespace shellcube::cli {
namespace {

std::optional<backup::Doubtful> ChoiceIn(std::string_view option) {
  if (option.empty()) return std::nullopt;
  return option == "apply" ? backup::Doubtful::kApply : backup::Doubtful::kIgnore;
}

struct RestoreOptions {
  std::filesystem::path folder;
  std::optional<std::uint64_t> epoch;
  // These are empty unless the operator has chosen.
  std::string rights;
  std::string doubtful;
  std::string corrected;
  std::string doubtful_retractions;

  [[nodiscard]] backup::Corrected CorrectedFacts() const {
    if (corrected.empty()) return backup::Corrected::kUnsaid;
    return corrected == "omit" ? backup::Corrected::kStayGone : backup::Corrected::kComeBack;
  }
  // Requires: the state has the backup's tables.
  [[nodiscard]] Result<RightsOf> WhoseRights(const pb::State& state, const pb::Backup& backup,
                                             const Sequel& sequel) const {
    if (rights.empty()) return LaterRights(state, backup, sequel);
    return rights == "backup" ? RightsOf::kBackup : RightsOf::kCluster;
  }
};

Result<backup::BackupFolder::Manifest> Choose(
    const std::vector<backup::BackupFolder::Manifest>& manifests, const RestoreOptions& options) {
  if (manifests.empty()) {
    return Fail(code::kNotFound,
                std::format("{} holds no finished backup", options.folder.string()));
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

std::unexpected<Error> NotEmpty() {
  return Fail(code::kInvalid, "the cluster already has tables",
              "Restore into a new cluster, or drop its tables first.");
}

// What the outcome depends on: the chosen backup, the folder's last, and the operator's choices.
std::string SourceOf(const pb::Backup& backup, const Sequel& sequel,
                     const RestoreOptions& options) {
  const auto name = [](const pb::Backup& one) {
    return std::format("{}/{:x}", one.epoch(),
                       one.has_lineage() ? one.lineage().last_command() : one.taken_unix_s());
  };
  std::string source = name(backup) + " " + name(sequel.latest);
  for (const std::string& choice : {options.rights, options.doubtful, options.corrected}) {
    if (!choice.empty()) source += " " + choice;
  }
  if (!options.doubtful_retractions.empty()) source += " where:" + options.doubtful_retractions;
  return source;
}

// Whether an earlier try committed, and no fact has changed since.
Result<bool> IsRestored(const pb::State& state, const pb::Backup& backup, std::string_view source) {
  if (!state.restores().empty()) {
    const pb::Restore& last = *state.restores().rbegin();
    if (last.cluster() == backup.cluster() && last.source() == source) {
      if (last.epoch() == state.epoch()) return true;
      if (!state.tables().empty()) {
        return Fail(code::kInvalid,
                    "the cluster already has tables: it has restored this backup whole, and its "
                    "facts have changed since",
                    "Nothing is left to restore. To undo those changes, use a new cluster.");
      }
    }
  }
  if (!state.tables().empty()) return NotEmpty();
  return false;
}

// The tables get new ids, since the cluster may have had others.
TableId NewId(const pb::State& base, const pb::Backup& backup, std::uint32_t saved) {
  const auto& tables = backup.tables();
  const auto index = std::ranges::find(tables, saved, &pb::Table::id) - tables.begin();
  return TableId{base.last_table_id() + 1 + static_cast<std::uint32_t>(index)};
}

// Slices stay as they are: if the cluster is larger, the controller splits them afterwards.
pb::State WithTables(const pb::State& base, const pb::Backup& backup) {
  pb::State state = base;
  state.set_epoch(std::max(base.epoch(), backup.epoch()));
  for (const pb::Table& saved : backup.tables()) {
    pb::Table& table = *state.add_tables() = saved;
    table.set_id(std::to_underlying(NewId(base, backup, saved.id())));
    if (saved.origin() != 0) {
      table.set_origin(std::to_underlying(NewId(base, backup, saved.origin())));
    }
    state.set_last_table_id(table.id());
    for (pb::Shard& shard : *table.mutable_shards()) shard.mutable_key()->set_table(table.id());
  }
  return state;
}

// A release may have been dropped to be rid of a batch, so it stays dropped. The cluster's others
// stay, without the tables that it has dropped.
Status AddReleases(const pb::State& base, const pb::Backup& backup, const Sequel& sequel,
                   pb::State& state) {
  const auto has = [](const auto& releases, const pb::Release& release) {
    return std::ranges::any_of(releases,
                               std::bind_front(cluster::IsSameRelease, std::cref(release)));
  };
  *state.mutable_releases() = backup.releases();
  for (const pb::Release& release : backup.releases()) {
    // Up to 0.3.0, a cluster kept no record of the releases that it dropped.
    const bool was_dropped = !has(base.releases(), release) &&
                             (sequel.is_own_past || has(base.dropped_releases(), release));
    if (was_dropped || !has(sequel.latest.releases(), release)) {
      cluster::DropRelease(state, release.name());
    }
  }
  for (const pb::Release& own : base.releases()) {
    if (has(backup.releases(), own) || has(sequel.latest.dropped_releases(), own)) continue;
    if (cluster::FindRelease(state, own.name())) {
      return Fail(code::kDuplicate,
                  std::format("the cluster has another release named {}", own.name()),
                  "Drop it first, or restore into a new cluster.");
    }
    *state.add_releases() = own;
  }
  for (const pb::Release& dropped : sequel.latest.dropped_releases()) {
    if (!has(state.dropped_releases(), dropped)) *state.add_dropped_releases() = dropped;
  }
  return {};
}

// So that a trial's withdrawals take nobody from what is shared of the restored tables.
void MarkUnrelated(const pb::Backup& backup, const Sequel& sequel, pb::State& state) {
  for (const int index : sequel.unrelated) {
    pb::ErasureRecord& dropped = *state.mutable_dropped_tables(index);
    for (const pb::Table& table : cluster::LiveTables(backup)) {
      const pb::ErasureRecord identity = load::IdentityOf(table);
      if (!dropped.withdrawn().empty() &&
          cluster::IsSameEntity(dropped.entity(), identity.entity()) &&
          std::ranges::none_of(dropped.unrelated(), std::bind_front(load::IsSameTable, identity))) {
        *dropped.add_unrelated() = identity;
      }
    }
  }
}

// So that `create`, shared tables and later restores know who left the tables that are not back,
// and so that loads and restores know what has left the others since the backup.
void AddRecords(const pb::Backup& backup, const Sequel& sequel, pb::State& state) {
  for (pb::ErasureRecord record : sequel.erasures.records()) {
    const auto is_back = [&](const pb::Table& table) {
      pb::ErasureRecord saved = load::IdentityOf(table);
      if (!load::IsSameTable(record, saved)) return false;
      load::RecordRemovals(table, saved);
      // The table takes these in.
      *saved.mutable_withdrawn() = record.withdrawn();
      return load::HasRemovals(saved, record);
    };
    const auto is_known = [&](const auto& own) { return load::Supersedes(own, record); };
    if (record.dropped_epoch() == 0) {
      if (record.withdrawn().empty() && record.retracted().empty() && record.batches().empty() &&
          record.column_changes().empty()) {
        continue;
      }
      if (std::ranges::any_of(cluster::LiveTables(backup), is_back)) continue;
      record.set_dropped_epoch(state.epoch() + 1);
    }
    if (std::ranges::none_of(state.dropped_tables(), is_known)) {
      load::AddRecord(*state.mutable_dropped_tables(), record);
    }
  }
}

// Those that no node holds yet.
Status StoreFiles(const backup::BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                  pb::State& state) {
  std::vector<std::pair<const pb::Shard*, pb::File*>> all;
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    for (pb::File& file : *shard.mutable_files()) {
      if (file.holders().empty()) all.emplace_back(&shard, &file);
    }
  }
  return ParallelFor(all.size(), backup::kFilesAtOnce, [&](std::size_t index) -> Status {
    const auto [shard, file] = all[index];
    const pb::File stored = SC_TRY(files.Put(change, *shard, SC_TRY(folder.Read(*file))));
    *file->mutable_holders() = stored.holders();
    file->set_seal(stored.seal());
    return {};
  });
}

// The state that the cluster will have, but for its users and its epoch.
struct Prepared {
  pb::State state;
  bool has_erased = false;
};

// What has since been erased is marked before the commit, so that no query ever sees it.
Result<Prepared> Prepare(net::Network& network, const cluster::Change& change,
                         const backup::BackupFolder& folder, const pb::Backup& backup,
                         const Sequel& sequel, const RestoreOptions& options) {
  const pb::State& base = change.base()->state;
  Prepared prepared{.state = WithTables(base, backup)};
  pb::State& state = prepared.state;
  state.set_last_stamp(std::max(base.last_stamp(), sequel.latest.last_stamp()));
  SC_TRY(AddReleases(base, backup, sequel, state));
  MarkUnrelated(backup, sequel, state);
  AddRecords(backup, sequel, state);
  cluster::AssignHomes(state);
  cluster::Files files(network, base.nodes());
  SC_TRY(StoreFiles(folder, files, change.id(), state));
  const backup::Eraser eraser{.folder = folder,
                              .files = files,
                              .change = change.id(),
                              .corrected = options.CorrectedFacts(),
                              .doubtful_conditions = ChoiceIn(options.doubtful_retractions)};
  for (const auto& [index, saved] : std::views::enumerate(backup.tables())) {
    if (saved.origin() != 0) continue;
    const TableId id = NewId(base, backup, saved.id());
    prepared.has_erased |=
        SC_TRY(eraser.EraseAgain(sequel.erasures.of(static_cast<int>(index)), id, state));
    cluster::RecountFacts(network, change.id(), base.nodes(), *cluster::FindTable(state, id));
  }
  return prepared;
}

// Tables, users and the record that it was done are one commit, so nothing is ever left owing.
Status Commit(net::Network& network, cluster::Change& change, const backup::BackupFolder& folder,
              const pb::Backup& backup, const Sequel& sequel, const Prepared& prepared,
              const RestoreOptions& options) {
  const pb::State& base = change.base()->state;
  const pb::State& restored = prepared.state;
  std::vector<std::string> notes;
  SC_TRY(change.Commit([&](pb::State& state) -> Result<cluster::Effect> {
    if (state.last_table_id() != base.last_table_id()) return NotEmpty();
    if (!std::ranges::equal(state.releases(), base.releases(), cluster::IsSameRelease) ||
        state.restores_size() != base.restores_size() || !state.access().settled()) {
      return Fail(code::kConflict, "the cluster was changed meanwhile",
                  "Run the same command again.");
    }
    *state.mutable_tables() = restored.tables();
    *state.mutable_releases() = restored.releases();
    *state.mutable_dropped_tables() = restored.dropped_tables();
    *state.mutable_dropped_releases() = restored.dropped_releases();
    state.set_last_table_id(restored.last_table_id());
    state.set_last_stamp(std::max(state.last_stamp(), restored.last_stamp()));
    cluster::AssignHomes(state);
    pb::Restore record;
    const RightsOf whose = SC_TRY(options.WhoseRights(state, backup, sequel));
    // Also from those that are about to be replaced, so that their copies are purged.
    SC_TRY(cluster::ReviewShared(network, change.id(), state));
    if (std::ranges::any_of(state.access().shared(), [&](const pb::Shared& shared) {
          return cluster::MayKeepWithdrawn(shared, state);
        })) {
      cluster::NoteDeletion(state);
    }
    notes = RestoreRights(whose, backup, sequel, state, record);
    cluster::AssignHomes(state);
    cluster::Files files(network, state.nodes());
    SC_TRY(StoreFiles(folder, files, change.id(), state));
    SC_TRY(cluster::ReviewShared(network, change.id(), state));
    for (const Error& aside : cluster::SetAsideShares(state.access()))
      notes.push_back("warning: " + aside.Text());
    // Committing adds one. The same facts get the backup's own epoch, unless the cluster is past
    // it.
    const std::uint64_t wanted = backup.epoch() + (prepared.has_erased ? 1 : 0);
    if (wanted > state.epoch()) state.set_epoch(wanted - 1);
    record.set_cluster(backup.cluster());
    record.set_source(SourceOf(backup, sequel, options));
    record.set_epoch(state.epoch() + (wanted == 0 ? 0 : 1));
    *state.add_restores() = std::move(record);
    return wanted == 0 ? cluster::Effect::kNewLayout : cluster::Effect::kNewEpoch;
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

void WarnOfWhatCameBack(const pb::Backup& latest) {
  const std::chrono::sys_seconds taken(std::chrono::seconds(latest.taken_unix_s()));
  std::println(stderr,
               "warning: whoever was withdrawn after epoch {}{} is back, as is whatever was "
               "retracted, revoked or removed since. Repeat those commands, which "
               "logs/changes.jsonl lists where they ran.",
               latest.epoch(),
               latest.taken_unix_s() == 0 ? "" : std::format(" (backed up {:%F %R} UTC)", taken));
}

Status Restore(const load::Session& session, const RestoreOptions& options) {
  const auto folder =
      SC_TRY(backup::BackupFolder::Open(options.folder, backup::BackupFolder::Access::kRead));
  const auto manifests = SC_TRY(folder.Manifests());
  const backup::BackupFolder::Manifest chosen = SC_TRY(Choose(manifests, options));
  const pb::Backup backup = SC_TRY(folder.ReadManifest(chosen));
  const std::span later(std::ranges::upper_bound(manifests, chosen), manifests.end());
  Sequel sequel = SC_TRY(ReadSequel(folder, backup, later));

  cluster::Cluster& cluster = session.cluster;
  SC_TRY(session.Reach());
  SC_TRY(
      session.Persist<cluster::SnapshotPtr>([&] { return cluster::PublishedWithAccess(cluster); }));
  auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = std::format("restore of epoch {}", backup.epoch()),
                .topics = {load::NameTopic("", cluster::Order::kAdds)},
                .began = session.began}));
  const pb::State& base = change->base()->state;
  const bool is_repeat = SC_TRY(IsRestored(base, backup, SourceOf(backup, sequel, options)));
  RightsOf whose = RightsOf::kBackup;
  if (!is_repeat) {
    SC_TRY(AddCluster(session.config.id, base, backup, ChoiceIn(options.doubtful), sequel));
    // The commit asks again. This refuses before any file is sent.
    whose = SC_TRY(options.WhoseRights(WithTables(base, backup), backup, sequel));
    for (const auto& [index, saved] : std::views::enumerate(backup.tables())) {
      SC_TRY(backup::CheckCorrections(saved, sequel.erasures.of(static_cast<int>(index)),
                                      options.CorrectedFacts()));
    }
  }
  const std::vector<std::string> warnings = sequel.erasures.SettleNames();
  const std::vector<std::string> subjects = SubjectsOf(backup, sequel.latest, whose);
  if (is_repeat) {
    std::println(stderr, "note: the cluster has restored this backup already, so nothing changes");
  } else {
    SC_TRY(CheckNamesAreFree(session.config, cluster, subjects));
    const Prepared prepared =
        SC_TRY(Prepare(cluster.network(), *change, folder, backup, sequel, options));
    SC_TRY(Commit(cluster.network(), *change, folder, backup, sequel, prepared, options));
    cluster::RestoreShapes(session.config, cluster.network(), backup,
                           [&](std::uint32_t saved) { return NewId(base, backup, saved); });
  }
  change.reset();
  // It publishes an earlier try, and saves the spare copy of the users.
  const cluster::SnapshotPtr restored =
      SC_TRY(cluster::EditAccess(cluster, [](pb::Access&, const pb::State&) { return Status(); }));
  for (const auto& [index, saved] : std::views::enumerate(backup.tables())) {
    const backup::Removals& removals = sequel.erasures.of(static_cast<int>(index));
    for (const std::string& line : backup::Describe(saved, removals, options.CorrectedFacts(),
                                                    ChoiceIn(options.doubtful_retractions)))
      std::println("{}", line);
  }
  for (const std::string& warning : warnings) std::println(stderr, "warning: {}", warning);
  if (!sequel.is_complete) WarnOfWhatCameBack(sequel.latest);
  std::vector<std::string> awaited = subjects;
  for (const pb::Shared& shared : restored->state.access().shared()) {
    if (shared.shard() != 0) awaited.push_back(cluster::SharedSubject(shared));
  }
  SC_TRY(AwaitGateways(session.config, cluster, awaited));
  std::println("restored epoch {} of the backup; the cluster is at epoch {}", backup.epoch(),
               restored->state.epoch());
  return {};
}

const Command kRestore(
    "restore", "Fills a new cluster, of any size, from a backup",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<RestoreOptions>();
      app.add_option("--from", options->folder, "The backup folder")->required();
      app.add_option("--epoch", options->epoch, "The epoch to restore, if not the latest");
      app.add_option("--rights", options->rights,
                     "Whose users, groups, grants, policies and shared tables are kept")
          ->check(CLI::IsMember({"backup", "cluster"}));
      app.add_option("--doubtful-withdrawals", options->doubtful,
                     "What to do with withdrawals that may not be meant for these tables")
          ->check(CLI::IsMember({"apply", "ignore"}));
      app.add_option("--corrected-facts", options->corrected,
                     "What to do with the facts that --replace-by has taken since the backup")
          ->check(CLI::IsMember({"omit", "restore"}));
      app.add_option("--doubtful-retractions", options->doubtful_retractions,
                     "What to do with conditions that may match corrected facts which come back")
          ->check(CLI::IsMember({"apply", "ignore"}));
      return WithSession(
          app, [options](const load::Session& session) { return Restore(session, *options); });
    });

}  // namespace
}  // namespace shellcube::cli
