#include <print>

#include "cli/tables/load_options.h"
#include "load/infer/infer.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::vector<std::filesystem::path> paths;
  load::InferOptions infer;
};

Status Infer(const Options& options) {
  const load::Inferred inferred = SC_TRY(load::InferSchema(options.paths, options.infer));
  std::println("# Review this, then pass it to `shellcube create`. Levels go from coarse to fine.");
  for (const std::string& note : inferred.notes) {
    std::println("# {}", note);
    std::println(stderr, "note: {}", note);
  }
  std::print("{}", schema::PrintSchema(inferred.schema));
  return {};
}

const Command kInfer(
    "infer", "Prints a schema for Parquet or CSV files", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      app.add_option("FILE", options->paths, "Files, or folders of them")->required();
      app.add_option("--table", options->infer.table, "The table's name")->type_name("NAME");
      app.add_option("--entity", options->infer.entity, "The column that says whom a fact is about")
          ->type_name("COLUMN");
      app.add_option("--measure", options->infer.measures, "A column to make a measure; repeatable")
          ->type_name("COLUMN")
          ->allow_extra_args(false);
      app.add_option("--level", options->infer.levels, "A column to make a level; repeatable")
          ->type_name("COLUMN")
          ->allow_extra_args(false);
      AddReadOptions(app, options->infer.read);
      // Scripts may give every command the same options.
      app.add_option("--cluster")->type_size(1)->group("");
      return [options] { return Infer(*options); };
    });

}  // namespace
}  // namespace shellcube::cli
