// create, alter, schema and drop.
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <print>

#include "base/file.h"
#include "cli/await_gateways.h"
#include "cli/backup_places.h"
#include "cli/tables/table_session.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "load/commit/tables.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

// A command whose argument is a schema's file.
auto OnSchema(const std::function<Status(const load::Session&, const pb::TableSchema&)>& work) {
  return [work](CLI::App& app) -> ClusterAction {
    auto path = std::make_shared<std::filesystem::path>();
    app.add_option("SCHEMA", *path, "A TOML file, such as `shellcube infer` writes")->required();
    return WithSession(app, [path, work](const load::Session& session) -> Status {
      const std::string text = SC_TRY(ReadFile(*path));
      const pb::TableSchema schema = SC_TRY(schema::ParseSchema(text, path->string()));
      SC_TRY(load::CheckZones(schema));
      return work(session, schema);
    });
  };
}

auto OnTable(const std::function<Status(const load::Session&, const std::string&)>& work) {
  return [work](CLI::App& app) -> ClusterAction {
    auto table = std::make_shared<std::string>();
    AddTableOption(app, *table);
    return WithSession(app, [table, work](const auto& session) { return work(session, *table); });
  };
}

// Those who left every table are barred already. Only the operator knows about the others.
Status ConsiderWithdrawn(const load::Session& session, const pb::TableSchema& schema, bool bar) {
  for (const auto latest = SC_TRY(session.Reach());
       const pb::ErasureRecord& dropped : latest->state.dropped_tables()) {
    if (!dropped.is_partial() || !load::IsSameEntity(dropped.entity(), schema.entity())) continue;
    std::println(
        stderr,
        "warning: {} was dropped without its whole list of the withdrawn, so {} may accept "
        "them. Withdraw them again.",
        dropped.table(), schema.name());
  }
  const TableId table{SC_TRY(session.FindTable(schema.name())).id()};
  const load::Leavers leavers = SC_TRY(load::WithdrawnElsewhere(session, table));
  const std::vector<std::int64_t>& keys = leavers.keys;
  if (keys.empty()) return {};
  if (bar) {
    SC_TRY(load::Withdraw(session, table, leavers));
    std::println("withdrew {}, as other tables have", Counted(keys.size(), "id"));
  } else {
    std::println(stderr,
                 "warning: {} would accept {} that other or dropped tables have withdrawn. To bar "
                 "them, repeat this command with --bar-withdrawn.",
                 schema.name(), Counted(keys.size(), "id"));
  }
  return {};
}

Status Create(const load::Session& session, const pb::TableSchema& schema, bool bar_withdrawn) {
  const std::string subject = cluster::TableSubject(schema.name());
  SC_TRY(CheckNamesAreFree(session.config, session.cluster, {subject}));
  const bool is_new = SC_TRY(load::CreateTable(session, schema));
  for (const Error& aside : SC_TRY(cluster::ReviewShared(session.cluster)))
    std::println(stderr, "warning: {}", aside.Text());
  SC_TRY(AwaitGateways(session.config, session.cluster, {subject}));
  std::println("table {} {}, with {}", schema.name(), is_new ? "created" : "already exists",
               Counted(schema::Columns(schema).size(), "column"));
  const Status considered = ConsiderWithdrawn(session, schema, bar_withdrawn);
  if (considered && bar_withdrawn) return TellBackups(session.config, session.cluster);
  if (considered || bar_withdrawn) return considered;
  std::println(stderr, "warning: who is withdrawn from other tables is unknown, since {}",
               considered.error().cause);
  return {};
}

ClusterAction DeclareCreate(CLI::App& app) {
  auto bar = std::make_shared<bool>();
  app.add_flag("--bar-withdrawn", *bar,
               "Also bar those who left only some tables with the same entity");
  return OnSchema([bar](const auto& session, const auto& schema) {
    return Create(session, schema, *bar);
  })(app);
}

Status Alter(const load::Session& session, const pb::TableSchema& schema,
             const std::vector<pb::ColumnChange>& changes) {
  const schema::Alteration done = SC_TRY(load::AlterTable(session, schema, changes));
  SC_TRY(AwaitGateways(session.config, session.cluster, {cluster::TableSubject(schema.name())}));
  std::println("table {} gained {}", schema.name(),
               done.added.empty() ? "no column" : absl::StrJoin(done.added, ", "));
  for (const std::string& column : done.renamed) std::println("renamed {}", column);
  for (const std::string& column : done.widened) std::println("widened {}", column);
  for (const std::string& column : done.dropped) std::println("dropped {}", column);
  return {};
}

ClusterAction DeclareAlter(CLI::App& app) {
  auto changes = std::make_shared<std::vector<pb::ColumnChange>>();
  const auto add = [changes](std::string_view from, std::string_view to) {
    pb::ColumnChange& change = changes->emplace_back();
    change.set_from(absl::AsciiStrToLower(absl::StripAsciiWhitespace(from)));
    change.set_to(absl::AsciiStrToLower(absl::StripAsciiWhitespace(to)));
    return change;
  };
  const auto rename = [add](const std::string& text) {
    const std::pair<std::string, std::string> names = absl::StrSplit(text, absl::MaxSplits('=', 1));
    if (add(names.first, names.second).to().empty())
      throw CLI::ValidationError("write the old name and the new, as in site=clinic");
  };
  app.add_option("--rename", "A column that the file gives a new name; repeatable")
      ->type_name("OLD=NEW")
      ->take_all()
      ->each(rename);
  app.add_option("--drop", "A column that the file lacks, to be deleted for good; repeatable")
      ->type_name("COLUMN")
      ->take_all()
      ->each([add](const std::string& name) { add(name, ""); });
  return OnSchema([changes](const auto& session, const auto& schema) {
    return Alter(session, schema, *changes);
  })(app);
}

Status Show(const load::Session& session, const std::string& table) {
  std::print("{}", schema::PrintSchema(SC_TRY(session.FindTable(table)).schema()));
  return {};
}

Status Drop(const load::Session& session, const std::string& table, bool accepts_loss) {
  const Epoch epoch = SC_TRY(load::DropTable(session, table, accepts_loss));
  SC_TRY(AwaitGateways(session.config, session.cluster,
                       {cluster::TableSubject(absl::AsciiStrToLower(table))}));
  std::println("epoch {}: dropped table {}", std::to_underlying(epoch), table);
  return {};
}

ClusterAction DeclareDrop(CLI::App& app) {
  auto accepts_loss = std::make_shared<bool>();
  app.add_flag("--accept-loss", *accepts_loss,
               "Goes on without its list of the withdrawn, if those nodes are gone for good");
  return OnTable([accepts_loss](const auto& session, const auto& table) {
    return Drop(session, table, *accepts_loss);
  })(app);
}

const Command kCreate("create", "Declares a table", DeclareCreate);
const Command kAlter("alter", "Adds, renames, widens or drops a table's columns", DeclareAlter);
const Command kSchema("schema", "Prints a table's schema", OnTable(Show));
const Command kDrop("drop", "Removes a table and all its facts, for good", DeclareDrop);

}  // namespace
}  // namespace shellcube::cli
