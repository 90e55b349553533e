// withdraw and retract.
#include <absl/strings/str_join.h>

#include <print>
#include <ranges>

#include "base/test_point.h"
#include "cli/await_gateways.h"
#include "cli/backup_places.h"
#include "cli/tables/load_options.h"
#include "cli/tables/table_session.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "load/erasure/erase.h"
#include "load/erasure/known_ids.h"
#include "load/erasure/other_entities.h"
#include "load/id_list.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string table;
  bool only = false;
  bool allows_unknown = false;
  std::vector<std::string> excepted;  // Tables.
  load::Retractee retractee;
  bool dry_run = false;
  std::vector<std::string> ids;
  std::vector<std::filesystem::path> files;
  load::ReadOptions read;  // Of those.
};

void Report(const load::Erased& erased, const std::string& done, const std::string& repeated) {
  const auto epoch = std::to_underlying(erased.epoch);
  if (erased.is_repeat) return std::println("epoch {}: {}", epoch, repeated);
  std::println("epoch {}: {}, removing {}", epoch, done, Counted(erased.rows, "row"));
  if (erased.has_cubes) return;
  std::println(stderr, "note: queries do without the table's cubes until the facts are purged");
}

void TellOfPurge() {
  std::println(stderr,
               "`shellcube status` says when they are purged from every disk. Earlier backups "
               "still hold them, until `shellcube backup --keep 1`.");
}

Result<std::vector<std::string>> IdsIn(const Options& options, const pb::TableSchema& schema) {
  std::vector<std::string> ids = options.ids;
  // For a text entity, a file's name would otherwise be taken for an id, and nobody withdrawn.
  for (const std::string& id : ids) {
    if (schema.entity().type() != pb::TYPE_TEXT && load::HasSeparators(id)) {
      return Fail(code::kInvalid, std::format("{} {}", load::Excerpt(id), load::kOneOrSeveral.what),
                  std::string(load::kOneOrSeveral.remedy));
    }
    if (std::error_code ignored;
        id.contains('.') && std::filesystem::is_regular_file(id, ignored)) {
      return Fail(code::kInvalid, std::format("'{}' is a file, not an id", id),
                  "Pass it to --file.");
    }
  }
  load::Notes notes;
  std::ranges::move(SC_TRY(load::ReadIds(options.files, schema, options.read, notes)),
                    std::back_inserter(ids));
  for (const std::string& note : notes.Sorted()) std::println(stderr, "note: {}", note);
  if (!ids.empty()) return ids;
  return Fail(code::kInvalid, "there is nobody to withdraw", "Give ids, or a list with --file.");
}

struct Target {
  TableId id{};
  std::string name;
  std::optional<std::size_t> keys;  // How many were known when it had its turn.
};

// Adds the tables about the same people that `targets` lacks.
Status AddSiblings(const load::Session& session, const pb::ColumnSchema& entity,
                   std::vector<Target>& targets) {
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  for (const pb::Table& other : cluster::LiveTables(latest->state)) {
    if (load::IsSameEntity(entity, other.schema().entity()) &&
        !std::ranges::contains(targets, TableId{other.id()}, &Target::id)) {
      targets.push_back({.id = TableId{other.id()}, .name = other.schema().name()});
    }
  }
  return {};
}

void TellOfOthers(const pb::State& state, const pb::Table& named, bool only) {
  const pb::ColumnSchema& entity = named.schema().entity();
  for (const pb::Table& other : cluster::LiveTables(state)) {
    const pb::ColumnSchema& theirs = other.schema().entity();
    if (other.id() == named.id() || theirs.name() != entity.name()) continue;
    if (!only && load::IsSameEntity(entity, theirs)) continue;
    std::println(stderr, "note: table {} also has a {}{}, and is left as it is",
                 other.schema().name(), entity.name(), only ? "" : " of another type");
  }
}

// The withdrawal's own commits have deleted the rows.
Status AwaitShared(const load::Session& session, const pb::Access& before,
                   const pb::TableSchema& table, bool only) {
  const cluster::SnapshotPtr latest = SC_TRY(cluster::PublishedWithAccess(session.cluster));
  for (const Error& aside : cluster::SetAsideShares(latest->state.access()))
    std::println(stderr, "warning: {}", aside.Text());
  std::vector<std::string> subjects;
  const auto& now = latest->state.access().shared();
  for (const pb::Shared& view : before.shared()) {
    if (view.typed_ids().empty()) continue;
    const std::string subject = cluster::SharedSubject(view);
    const auto kept = std::ranges::find(now, subject, cluster::SharedSubject);
    if (kept == now.end() || kept->query() != view.query()) subjects.push_back(subject);
    if (kept != now.end()) continue;
    std::println(stderr,
                 "note: {} was taken back, since its text names somebody who has left. {} can "
                 "share it again without that id.",
                 subject, view.author());
  }
  for (const pb::Shared& shared : latest->state.access().shared()) {
    for (const pb::IdColumn& column : shared.ids().columns()) {
      if (!cluster::RefersTo(column, cluster::IdOf(table.entity()))) continue;
      subjects.push_back(cluster::SharedSubject(shared));
      if (only && column.tables_size() > 1 &&
          std::ranges::contains(column.tables(), table.name())) {
        std::println(stderr, "note: {} keeps their rows until they have left all of {}",
                     subjects.back(), absl::StrJoin(column.tables(), ", "));
      }
    }
  }
  return subjects.empty() ? Status() : AwaitGateways(session.config, session.cluster, subjects);
}

// One epoch for each table. Another follows if a later table was the first to have some id.
Status WithdrawFromEach(const load::Session& session, const pb::Table& named, bool only,
                        load::KnownIds& ids) {
  std::vector<Target> targets = {{.id = TableId{named.id()}, .name = named.schema().name()}};
  const auto leaving = only ? load::Leaving::kThisTable : load::Leaving::kEveryTable;
  bool is_news = false;
  std::size_t keys = 0;
  while (true) {
    const auto target = std::ranges::find_if(targets, [&](auto& one) { return one.keys != keys; });
    if (target == targets.end()) break;
    const auto choose = [&](const pb::State& state, std::uint64_t change) -> Result<load::Leavers> {
      SC_TRY(ids.Search(session.cluster.network(), change, state, target->id));
      load::Leavers chosen{.keys = ids.Keys(), .leaving = leaving, .unseen = ids.Unseen()};
      keys = chosen.keys.size();
      return chosen;
    };
    const auto erased =
        SC_TRY(load::WithdrawChosen(session, target->id, choose).transform_error([&](Error error) {
          error.cause = std::format("cannot withdraw from {}: {}", target->name, error.cause);
          return error;
        }));
    target->keys = keys;
    HoldPoint("withdraw.after_table");
    const std::string from = target == targets.begin() ? "" : " from " + target->name;
    if (keys != 0) {
      Report(erased, "withdrew " + Counted(erased.entities, "id") + from,
             "all were already withdrawn" + from);
    }
    is_news |= !erased.is_repeat;
    // A table that is created before the last of these commits may not have barred them.
    if (!only) SC_TRY(AddSiblings(session, named.schema().entity(), targets));
  }
  if (is_news) TellOfPurge();
  return {};
}

Status CheckAllWereKnown(const load::KnownIds& ids, bool allows_unknown) {
  const std::vector<std::string> unknown = ids.Unknown();
  if (unknown.empty()) return {};
  if (allows_unknown) {
    std::println(stderr, "note: {} of the ids have no facts, such as {}", unknown.size(),
                 load::Excerpt(unknown.front()));
    return {};
  }
  return Fail(
      code::kNotFound,
      std::format(
          "no table has {}: {}. {}", Counted(unknown.size(), "id"), load::SomeOf(unknown),
          ids.Keys().empty() ? "Nobody has been withdrawn" : "Only the others have been withdrawn"),
      "Write each as the tables have it, or pass --allow-unknown to bar people who have "
      "no facts yet, or only in backups.");
}

Status CheckNobodyIsLeft(const load::OtherEntities& others, const load::KnownIds& ids,
                         const Options& options) {
  if (!options.only) SC_TRY(others.CheckSameIds());
  SC_TRY(CheckAllWereKnown(ids, options.allows_unknown));
  SC_TRY(others.CheckDoubtedColumns(ids.Keys()));
  if (const std::vector doubted = SC_TRY(others.DoubtedColumns()); !doubted.empty()) {
    std::println(
        stderr,
        "note: no search would find ids that a function has hashed or recoded, so have the owners "
        "label these columns, which may hold ids: {}",
        absl::StrJoin(doubted, ", "));
  }
  return {};
}

Status Withdraw(const load::Session& session, const Options& options) {
  const pb::Table table = SC_TRY(session.FindTable(options.table));
  const pb::TableSchema& schema = table.schema();
  if (!schema.has_entity()) {
    return Fail(code::kUnsupported, std::format("table '{}' has no entity", schema.name()),
                "Remove facts from it with `shellcube retract`.");
  }
  std::vector<TableId> excepted;
  for (const std::string& name : options.excepted) {
    const pb::Table other = SC_TRY(session.FindTable(name));
    if (load::IsSameEntity(other.schema().entity(), schema.entity())) {
      return Fail(
          code::kInvalid, std::format("table '{}' is about the same people", name),
          "To withdraw from only some of their tables, run the command for each with --only.");
    }
    excepted.push_back(TableId{other.id()});
  }
  auto ids = SC_TRY(
      load::KnownIds::Of(schema.entity(), SC_TRY(IdsIn(options, schema)), options.allows_unknown));
  const cluster::SnapshotPtr before = SC_TRY(session.Reach());
  const load::OtherEntities others(session, schema.entity(), ids.spellings(), excepted);
  if (!options.only) SC_TRY(others.CheckOtherIds());
  TellOfOthers(before->state, table, options.only);
  SC_TRY(WithdrawFromEach(session, table, options.only, ids));
  const Status told = TellBackups(session.config, session.cluster);
  const Status checked =
      AwaitShared(session, before->state.access(), schema, options.only).and_then([&] {
        return CheckNobodyIsLeft(others, ids, options);
      });
  if (!told && !checked) std::println(stderr, "warning: {}", told.error().Text());
  return checked ? told : checked;
}

Status Retract(const load::Session& session, const Options& options) {
  const TableId table{SC_TRY(session.FindTable(options.table)).id()};
  const load::Retractee& what = options.retractee;
  if (what.batch.empty() && what.condition.empty()) {
    return Fail(code::kInvalid, "there is nothing to retract", "Give --batch or --where.");
  }
  const load::Erased erased =
      SC_TRY((options.dry_run ? load::RehearseRetraction : load::Retract)(session, table, what));
  const std::string whose = what.batch.empty() ? "the matching facts" : "batch " + what.batch;
  if (options.dry_run) {
    std::println("retracting {} would remove {}; nothing was changed", whose,
                 Counted(erased.rows, "row"));
  } else {
    Report(erased, "retracted " + whose,
           what.batch.empty() ? "no fact matches, so 0 rows were removed"
                              : "the batch was already retracted");
  }
  if (!erased.keepers.empty()) {
    std::println(stderr, "note: these releases keep its facts, until `shellcube release drop`: {}",
                 absl::StrJoin(erased.keepers, ", "));
  } else if (!erased.is_repeat && !options.dry_run) {
    TellOfPurge();
  }
  return {};
}

const Command kWithdraw(
    "withdraw", "Removes participants from every table about them, and bars their return",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<Options>();
      AddTableOption(app, options->table);
      app.add_flag("--only", options->only,
                   "Leave their facts in other tables with the same entity");
      app.add_flag("--allow-unknown", options->allows_unknown,
                   "Also bar ids that no table has, which otherwise fail the command");
      app.add_option("--except", options->excepted,
                     "A table with another entity, whose ids are other people's; repeatable")
          ->type_name("TABLE")
          ->allow_extra_args(false);
      app.add_option("ID", options->ids, "Values of the table's entity");
      app.add_option(
          "--file", options->files,
          "A file with an id on each line, or a Parquet or CSV file with the entity's column");
      AddReadOptions(app, options->read);
      return WithSession(app,
                         [options](const auto& session) { return Withdraw(session, *options); });
    });

const Command kRetract(
    "retract", "Removes a batch, or the facts that match a condition, for good",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<Options>();
      AddTableOption(app, options->table);
      CLI::Option* batch = app.add_option("--batch", options->retractee.batch, "The batch's name")
                               ->type_name("NAME");
      app.add_option("--where", options->retractee.condition,
                     "Comparisons, IN lists and NULL tests of levels, joined by AND")
          ->type_name("CONDITION")
          ->excludes(batch);
      app.add_flag("--dry-run", options->dry_run, "Count the facts, and change nothing");
      return WithSession(app,
                         [options](const auto& session) { return Retract(session, *options); });
    });

}  // namespace
}  // namespace shellcube::cli
