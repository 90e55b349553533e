// shellcube-workload: prints analysts' sessions for a generated table, as JSON.
#include <CLI/CLI.hpp>
#include <print>

#include "workload/mixes.h"

int main(int argc, char** argv) {
  shellcube::workload::Recipe recipe;
  std::size_t statements = 2500;
  CLI::App app("Prints a workload for the table that shellcube-generate makes, as JSON.");
  app.option_defaults()->always_capture_default();
  AddRecipeOptions(app, recipe);
  app.add_option("--statements", statements, "Statements in the mix");
  CLI11_PARSE(app, argc, argv);
  std::println("{}", nlohmann::json(MakeWorkload(recipe, statements)).dump(1));
}
