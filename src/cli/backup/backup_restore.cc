// The command that fills a new cluster from a backup.
#include <absl/strings/str_join.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>
#include <map>
#include <optional>
#include <print>

#include "base/parallel.h"
#include "cli/await_gateways.h"
#include "cli/backup/backup_folder.h"
#include "cli/command.h"
#include "cli/tables/table_session.h"
#include "cluster/catalog/change.h"
#include "cluster/catalog/users.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/files.h"
#include "load/commit/erase.h"
#include "schema/schema.h"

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
  using google::protobuf::util::MessageDifferencer;
  return std::ranges::equal(state.tables(), backup.tables(), [](const auto& a, const auto& b) {
    return MessageDifferencer::Equals(a.schema(), b.schema()) &&
           std::ranges::equal(a.batch_log(), b.batch_log(), [](const auto& x, const auto& y) {
             return MessageDifferencer::Equals(x, y);
           });
  });
}

std::unexpected<Error> NotEmpty() {
  return Fail(code::kInvalid, "the cluster already has tables",
              "Restore into a new cluster, or drop its tables first.");
}

// The tables get new ids, since the cluster may have had others. Slices stay as they are: if the
// cluster is larger, the controller splits them afterwards.
pb::State WithTables(pb::State state, const pb::Backup& backup) {
  for (const pb::Table& saved : backup.tables()) {
    pb::Table& table = *state.add_tables() = saved;
    state.set_last_table_id(state.last_table_id() + 1);
    table.set_id(state.last_table_id());
    for (pb::Shard& shard : *table.mutable_shards()) shard.mutable_key()->set_table(table.id());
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

Status RestoreTables(cluster::Cluster& cluster, const BackupFolder& folder,
                     const pb::Backup& backup) {
  const auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = std::format("restore of epoch {}", backup.epoch())}));
  const pb::State& base = change->base()->state;
  if (IsRestored(base, backup)) return cluster.Publish(change->base()->root);
  if (!base.tables().empty()) return NotEmpty();
  pb::State restored = WithTables(base, backup);
  cluster::Files files(cluster.network(), base.nodes());
  SC_TRY(StoreFiles(folder, files, change->id(), restored));
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    if (state.last_table_id() != base.last_table_id()) return NotEmpty();
    *state.mutable_tables() = restored.tables();
    state.set_last_table_id(restored.last_table_id());
    cluster::AssignHomes(state);
    // Committing adds one, which gives the backup's own epoch unless the cluster is past it.
    if (backup.epoch() > state.epoch()) state.set_epoch(backup.epoch() - 1);
    return backup.epoch() == 0 ? cluster::Effect::kNewLayout : cluster::Effect::kNewEpoch;
  }));
  return {};
}

// What the folder knows of the time after the chosen backup.
struct Sequel {
  pb::Backup latest;
  std::map<std::uint32_t, std::vector<std::int64_t>> withdrawn;  // By the backup's table ids.
};

Result<Sequel> ReadSequel(const BackupFolder& folder, const pb::Backup& chosen) {
  Sequel sequel{.latest = chosen};
  const auto take = [&](std::uint64_t epoch) -> Status {
    pb::Backup later = SC_TRY(folder.ReadManifest(epoch));
    for (const pb::Table& table : chosen.tables()) {
      auto keys = SC_TRY(WithdrawnIn(folder, later, table.id()));
      if (!keys.empty()) sequel.withdrawn[table.id()] = std::move(keys);
    }
    sequel.latest = std::move(later);
    return {};
  };
  for (const std::uint64_t epoch : SC_TRY(folder.Epochs())) {
    if (epoch <= chosen.epoch()) continue;
    if (const Status taken = take(epoch); !taken) {
      std::println(stderr, "warning: the withdrawals up to epoch {} are unknown, since {}", epoch,
                   taken.error().cause);
    }
  }
  return sequel;
}

Status WithdrawAgain(const load::Session& session, const pb::Backup& backup, const Sequel& sequel) {
  for (const pb::Table& saved : backup.tables()) {
    const auto keys = sequel.withdrawn.find(saved.id());
    if (keys == sequel.withdrawn.end()) continue;
    const pb::Table table = SC_TRY(session.FindTable(saved.schema().name()));
    const load::Erased erased =
        SC_TRY(load::WithdrawKeys(session, TableId{table.id()}, keys->second));
    if (erased.is_repeat) continue;
    std::println("withdrew {} from {}, as later backups have, removing {}",
                 Counted(erased.entities, "id"), saved.schema().name(),
                 Counted(erased.rows, "row"));
  }
  return {};
}

// The grants are on the restored tables, and name no column that those lack.
pb::User WithRestoredGrants(const pb::User& saved, const pb::Backup& backup,
                            const pb::State& state) {
  pb::User user = saved;
  user.clear_grants();
  for (const pb::Grant& old : saved.grants()) {
    const auto table = std::ranges::find(backup.tables(), old.table(), &pb::Table::id);
    if (table == backup.tables().end()) continue;
    const pb::Table* restored = cluster::FindTable(state, table->schema().name());
    if (restored == nullptr) continue;
    pb::Grant& grant = *user.add_grants();
    grant.set_table(restored->id());
    grant.set_all_columns(old.all_columns());
    for (const schema::ColumnRef& column : schema::Columns(table->schema())) {
      const std::uint32_t id = column.column->id();
      if (std::ranges::contains(old.columns(), id)) grant.add_columns(id);
    }
  }
  return user;
}

// A user whom the cluster already has is left as it is.
Status RestoreUser(cluster::Catalog& catalog, const pb::State& state, const pb::User& user) {
  return cluster::EditUser(catalog, state, user.name(), [&](std::optional<pb::User>& present) {
    if (present && present->SerializeAsString() != user.SerializeAsString()) {
      std::println(stderr, "warning: user {} exists already, and gets no grant", user.name());
    }
    if (!present) present = user;
    return Status();
  });
}

std::vector<std::string> SubjectsOf(const pb::Backup& backup, const Sequel& sequel) {
  std::vector<std::string> subjects;
  for (const pb::Table& table : backup.tables()) {
    subjects.push_back(cluster::TableSubject(table.schema().name()));
  }
  for (const pb::User& user : sequel.latest.users()) {
    subjects.push_back(cluster::UserSubject(user.name()));
  }
  return subjects;
}

void WarnOfWhatCameBack(const pb::Backup& backup, const pb::Backup& latest) {
  const std::chrono::sys_seconds taken(std::chrono::seconds(latest.taken_unix_s()));
  std::println(stderr,
               "warning: whoever was withdrawn after epoch {}{} is back, as is any user removed "
               "since. So is any batch retracted after epoch {}. Repeat those commands, which "
               "logs/changes.jsonl lists where they ran.",
               latest.epoch(),
               latest.taken_unix_s() == 0 ? "" : std::format(" (backed up {:%F %R} UTC)", taken),
               backup.epoch());
}

Status Restore(const load::Session& session, const RestoreOptions& options) {
  const auto folder = SC_TRY(BackupFolder::Open(options.folder, BackupFolder::Access::kRead));
  const pb::Backup backup = SC_TRY(Choose(folder, options));
  const Sequel sequel = SC_TRY(ReadSequel(folder, backup));
  const std::vector<std::string> subjects = SubjectsOf(backup, sequel);
  cluster::Cluster& cluster = session.cluster;
  SC_TRY(CheckNamesAreFree(session.config, cluster, subjects));
  SC_TRY(RestoreTables(cluster, folder, backup));
  // No analyst has a grant until the withdrawn are gone.
  SC_TRY(WithdrawAgain(session, backup, sequel));
  const cluster::SnapshotPtr restored = SC_TRY(cluster.Published());
  for (const pb::User& user : sequel.latest.users()) {
    SC_TRY(RestoreUser(cluster.catalog(), restored->state,
                       WithRestoredGrants(user, backup, restored->state)));
  }
  SC_TRY(AwaitUsers(session.config, cluster, subjects));
  std::println("restored epoch {} of the backup; the cluster is at epoch {}", backup.epoch(),
               restored->state.epoch());
  WarnOfWhatCameBack(backup, sequel.latest);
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
