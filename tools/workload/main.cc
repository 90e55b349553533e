// shellcube-workload: prints analysts' sessions for a generated table, as JSON.
#include <CLI/CLI.hpp>
#include <print>

#include "workload/classes.h"

int main(int argc, char** argv) {
  shellcube::generate::Batch history{.history_rows = 100'000};
  std::size_t statements = 2500;
  CLI::App app("Prints a workload for the table that shellcube-generate makes, as JSON.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rows", history.history_rows, "As given to shellcube-generate")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", history.seed, "As given to shellcube-generate");
  app.add_option("--statements", statements, "Statements in the mixed workload");
  CLI11_PARSE(app, argc, argv);
  std::println("{}",
               nlohmann::json(shellcube::workload::MakeWorkload(history, statements)).dump(1));
}
