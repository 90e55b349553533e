// withdraw and retract.
#include <print>

#include "cli/tables/table_session.h"
#include "load/commit/erase.h"
#include "load/id_list.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string table;
  std::string batch;
  std::vector<std::string> ids;
  std::vector<std::filesystem::path> files;
  std::string encoding;  // Of those.
};

void Report(const load::Erased& erased, const std::string& done, std::string_view repeated) {
  const auto epoch = std::to_underlying(erased.epoch);
  if (erased.is_repeat) return std::println("epoch {}: {}", epoch, repeated);
  std::println("epoch {}: {}, removing {}", epoch, done, Counted(erased.rows, "row"));
  std::println(stderr,
               "`shellcube status` says when they are purged from every disk. Earlier backups "
               "still hold them, until `shellcube backup --keep 1`.");
}

Status Withdraw(const load::Session& session, const Options& options) {
  const pb::Table table = SC_TRY(session.FindTable(options.table));
  const pb::TableSchema& schema = table.schema();
  if (!schema.has_entity()) {
    return Fail(code::kUnsupported, std::format("table '{}' has no entity", schema.name()),
                "Remove facts from it with `shellcube retract`.");
  }
  std::vector<std::string> ids = options.ids;
  // For a text entity, a file's name would otherwise be taken for an id, and nobody withdrawn.
  for (const std::string& id : ids) {
    if (std::error_code ignored;
        id.contains('.') && std::filesystem::is_regular_file(id, ignored)) {
      return Fail(code::kInvalid, std::format("'{}' is a file, not an id", id),
                  "Pass it to --file.");
    }
  }
  for (const auto& file : options.files) {
    std::ranges::move(SC_TRY(load::ReadIds(file, schema, options.encoding)),
                      std::back_inserter(ids));
  }
  if (ids.empty()) {
    return Fail(code::kInvalid, "there is nobody to withdraw", "Give ids, or a list with --file.");
  }
  const load::Erased erased = SC_TRY(load::Withdraw(session, TableId{table.id()}, ids));
  Report(erased, "withdrew " + Counted(erased.entities, "id"), "all were already withdrawn");
  return {};
}

Status Retract(const load::Session& session, const Options& options) {
  const TableId table{SC_TRY(session.FindTable(options.table)).id()};
  Report(SC_TRY(load::Retract(session, table, options.batch)), "retracted batch " + options.batch,
         "the batch was already retracted");
  return {};
}

const Command kWithdraw(
    "withdraw", "Removes participants' facts for good, and bars their return",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<Options>();
      AddTableOption(app, options->table);
      app.add_option("ID", options->ids, "Values of the table's entity");
      app.add_option(
          "--file", options->files,
          "A file with an id on each line, or a Parquet or CSV file with the entity's column");
      AddEncodingOption(app, options->encoding);
      return WithSession(app,
                         [options](const auto& session) { return Withdraw(session, *options); });
    });

const Command kRetract(
    "retract", "Removes one batch's facts for good", [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<Options>();
      AddTableOption(app, options->table);
      app.add_option("--batch", options->batch, "The batch's name")->type_name("NAME")->required();
      return WithSession(app,
                         [options](const auto& session) { return Retract(session, *options); });
    });

}  // namespace
}  // namespace shellcube::cli
