// The command that fills a new cluster from a backup.
#include <absl/strings/str_join.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>
#include <optional>
#include <print>
#include <ranges>

#include "base/parallel.h"
#include "cli/await_gateways.h"
#include "cli/backup/backup_folder.h"
#include "cli/backup/later_erasures.h"
#include "cli/backup/restore_users.h"
#include "cli/command.h"
#include "cli/tables/table_session.h"
#include "cluster/catalog/change.h"
#include "cluster/catalog/releases.h"
#include "cluster/catalog/shared.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/files.h"
#include "load/commit/erase.h"

namespace shellcube::cli {
namespace {

struct RestoreOptions {
  std::filesystem::path folder;
  std::optional<std::uint64_t> epoch;
};

Result<pb::Backup> Choose(const BackupFolder& folder, const RestoreOptions& options) {
  const std::vector<std::uint64_t> epochs = SC_TRY(folder.Epochs());
  if (epochs.empty()) {
    return Fail(code::kNotFound,
                std::format("{} holds no finished backup", options.folder.string()));
  }
  const std::uint64_t epoch = options.epoch.value_or(epochs.back());
  if (!std::ranges::contains(epochs, epoch)) {
    return Fail(code::kNotFound, std::format("the folder has no backup of epoch {}", epoch),
                std::format("It has {}.", absl::StrJoin(epochs, ", ")));
  }
  return folder.ReadManifest(epoch);
}

// Whether an earlier try committed.
bool IsRestored(const pb::State& state, const pb::Backup& backup) {
  return std::ranges::equal(
      cluster::LiveTables(state), cluster::LiveTables(backup), [](const auto& a, const auto& b) {
        return google::protobuf::util::MessageDifferencer::Equals(a.schema(), b.schema()) &&
               std::ranges::equal(a.batch_log(), b.batch_log(), IsSameCommit);
      });
}

std::unexpected<Error> NotEmpty() {
  return Fail(code::kInvalid, "the cluster already has tables",
              "Restore into a new cluster, or drop its tables first.");
}

// The tables get new ids, since the cluster may have had others.
TableId NewId(const pb::State& base, const pb::Backup& backup, std::uint32_t saved) {
  const auto& tables = backup.tables();
  const auto index = std::ranges::find(tables, saved, &pb::Table::id) - tables.begin();
  return TableId{base.last_table_id() + 1 + static_cast<std::uint32_t>(index)};
}

// Slices stay as they are: if the cluster is larger, the controller splits them afterwards.
// A release that `latest` lacks may have been dropped to be rid of a batch, so it stays dropped.
pb::State WithTables(const pb::State& base, const pb::Backup& backup, const pb::Backup& latest) {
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
  *state.mutable_releases() = backup.releases();
  for (const pb::Release& release : backup.releases()) {
    const bool lasts = std::ranges::any_of(latest.releases(), [&](const pb::Release& later) {
      return later.name() == release.name() && later.epoch() == release.epoch();
    });
    if (!lasts) cluster::DropRelease(state, release.name());
  }
  cluster::AssignHomes(state);
  return state;
}

Status StoreFiles(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                  pb::State& state) {
  std::vector<std::pair<const pb::Shard*, pb::File*>> all;
  for (pb::Table& table : *state.mutable_tables()) {
    for (pb::Shard& shard : *table.mutable_shards()) {
      for (pb::File& file : *shard.mutable_files()) all.emplace_back(&shard, &file);
    }
  }
  return ParallelFor(all.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
    const auto [shard, file] = all[index];
    const pb::File stored = SC_TRY(files.Put(change, *shard, SC_TRY(folder.Read(*file))));
    *file->mutable_holders() = stored.holders();
    return {};
  });
}

// What the folder and the cluster know of the time after the chosen backup.
struct Sequel {
  pb::Backup latest;
  LaterErasures erasures;
  bool cluster_had_tables = false;  // Then its users are more recent than the folder's.
};

Result<Sequel> ReadSequel(const BackupFolder& folder, const pb::Backup& chosen,
                          const pb::State& state) {
  Sequel sequel{.latest = chosen, .erasures = SC_TRY(LaterErasures::After(folder, chosen))};
  const auto take = [&](std::uint64_t epoch) -> Status {
    sequel.latest = SC_TRY(folder.ReadManifest(epoch));
    return sequel.erasures.Add(sequel.latest);
  };
  for (const std::uint64_t epoch : SC_TRY(folder.Epochs())) {
    if (epoch <= chosen.epoch()) continue;
    if (const Status taken = take(epoch); !taken) {
      return Fail(
          taken.error().sqlstate,
          std::format(
              "what was withdrawn, retracted or revoked up to epoch {} is unknown, since {}", epoch,
              taken.error().cause),
          "Nothing was restored. Use another copy of the folder, or see \"A damaged folder\" in "
          "docs/backup.md.");
    }
  }
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    const bool was_saved = std::ranges::any_of(chosen.tables(), [&](const pb::Table& table) {
      return !table.batch_log().empty() && IsSameCommit(table.batch_log(0), dropped.first_batch());
    });
    sequel.cluster_had_tables |= was_saved;
    // The backup lists the tables that were dropped before it.
    const bool is_older = std::ranges::any_of(chosen.dropped_tables(), [&](const auto& known) {
      return google::protobuf::util::MessageDifferencer::Equals(known, dropped);
    });
    if (!is_older) sequel.erasures.AddDropped(dropped);
  }
  return sequel;
}

// Returns whether anything had to go.
Result<bool> EraseAgain(const pb::State& base, const pb::Backup& backup,
                        const LaterErasures& erasures, cluster::Files& files, std::uint64_t change,
                        pb::State& restored) {
  bool has_erased = false;
  for (int index = 0; index < backup.tables_size(); ++index) {
    if (backup.tables(index).origin() != 0) continue;
    const std::vector keys = erasures.withdrawn(index) | std::ranges::to<std::vector>();
    const std::vector batches = erasures.retracted(index) | std::ranges::to<std::vector>();
    has_erased |=
        SC_TRY(load::EraseInAdvance(files, change, Epoch{restored.epoch() + 1}, keys, batches,
                                    NewId(base, backup, backup.tables(index).id()), restored));
  }
  return has_erased;
}

// What has since been erased is marked in the same commit, so that no query ever sees it.
Status RestoreTables(cluster::Cluster& cluster, const BackupFolder& folder,
                     const pb::Backup& backup, const Sequel& sequel) {
  const auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = std::format("restore of epoch {}", backup.epoch())}));
  const pb::State& base = change->base()->state;
  if (IsRestored(base, backup)) return cluster.Publish(change->base()->root);
  if (!base.tables().empty()) return NotEmpty();
  pb::State restored = WithTables(base, backup, sequel.latest);
  cluster::Files files(cluster.network(), base.nodes());
  SC_TRY(StoreFiles(folder, files, change->id(), restored));
  const bool has_erased =
      SC_TRY(EraseAgain(base, backup, sequel.erasures, files, change->id(), restored));
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    if (state.last_table_id() != base.last_table_id()) return NotEmpty();
    *state.mutable_tables() = restored.tables();
    *state.mutable_releases() = restored.releases();
    state.set_last_table_id(restored.last_table_id());
    cluster::AssignHomes(state);
    // Committing adds one. The same facts get the backup's own epoch, unless the cluster is past
    // it.
    const std::uint64_t wanted = backup.epoch() + (has_erased ? 1 : 0);
    if (wanted > state.epoch()) state.set_epoch(wanted - 1);
    return wanted == 0 ? cluster::Effect::kNewLayout : cluster::Effect::kNewEpoch;
  }));
  return {};
}

// For tables that an earlier run restored from a folder that knew less. Otherwise it only reports.
Status EnsureErased(const load::Session& session, const pb::Backup& backup,
                    const LaterErasures& erasures) {
  for (const auto& [index, saved] : std::views::enumerate(backup.tables())) {
    if (saved.origin() != 0) continue;
    const std::string& name = saved.schema().name();
    const TableId table{SC_TRY(session.FindTable(name)).id()};
    const std::vector keys =
        erasures.withdrawn(static_cast<int>(index)) | std::ranges::to<std::vector>();
    if (!keys.empty()) {
      SC_TRY(load::Withdraw(session, table, keys));
      std::println("withdrew {} from {}, as was done after the backup", Counted(keys.size(), "id"),
                   name);
    }
    for (const pb::Batch& batch : saved.batch_log()) {
      if (!erasures.retracted(static_cast<int>(index)).contains(batch.number())) continue;
      SC_TRY(load::Retract(session, table, batch.name()));
      std::println("retracted batch {} of {}, as was done after the backup", batch.name(), name);
    }
  }
  return {};
}

std::vector<std::string> SubjectsOf(const pb::Backup& backup, const Sequel& sequel) {
  std::vector<std::string> subjects;
  for (const pb::Table& table : cluster::LiveTables(backup)) {
    subjects.push_back(cluster::TableSubject(table.schema().name()));
  }
  if (sequel.cluster_had_tables) return subjects;
  for (const pb::User& user : sequel.latest.users()) {
    subjects.push_back(cluster::UserSubject(user.name()));
  }
  for (const pb::Group& group : sequel.latest.groups()) {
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
  const auto folder = SC_TRY(BackupFolder::Open(options.folder, BackupFolder::Access::kRead));
  const pb::Backup backup = SC_TRY(Choose(folder, options));
  const Sequel sequel = SC_TRY(ReadSequel(folder, backup, SC_TRY(session.Reach())->state));
  const std::vector<std::string> subjects = SubjectsOf(backup, sequel);
  cluster::Cluster& cluster = session.cluster;
  SC_TRY(CheckNamesAreFree(session.config, cluster, subjects));
  SC_TRY(RestoreTables(cluster, folder, backup, sequel));
  SC_TRY(EnsureErased(session, backup, sequel.erasures));
  const cluster::SnapshotPtr restored = SC_TRY(cluster.Published());
  if (sequel.cluster_had_tables) {
    std::println(stderr,
                 "note: the cluster has had these tables, so its users are left as they "
                 "are, with no grant on them");
  } else {
    SC_TRY(RestoreUsers(cluster, backup, sequel.latest));
    WarnOfWhatCameBack(sequel.latest);
  }
  cluster::Withdrawn withdrawn;
  SC_TRY(cluster::ForgetWithdrawn(cluster, withdrawn));
  SC_TRY(AwaitGateways(session.config, cluster, subjects));
  std::println("restored epoch {} of the backup; the cluster is at epoch {}", backup.epoch(),
               restored->state.epoch());
  return {};
}

const Command kRestore("restore", "Fills a new cluster, of any size, from a backup",
                       [](CLI::App& app) -> ClusterAction {
                         auto options = std::make_shared<RestoreOptions>();
                         app.add_option("--from", options->folder, "The backup folder")->required();
                         app.add_option("--epoch", options->epoch,
                                        "The epoch to restore, if not the latest");
                         return WithSession(app, [options](const load::Session& session) {
                           return Restore(session, *options);
                         });
                       });

}  // namespace
}  // namespace shellcube::cli
