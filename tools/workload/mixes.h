// Whole workloads, made without any of the table's files.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "generate/rows.h"
#include "workload/workload.h"

namespace shellcube::workload {

struct Recipe {
  generate::Batch history{.history_rows = 100'000};
  std::int32_t nights = 0;    // That follow the history, each with a tenth of its rows.
  std::string mix = "mixed";  // Or "hard", or "day".
  std::optional<std::uint64_t> statement_seed;

  [[nodiscard]] std::uint64_t Seed() const { return statement_seed.value_or(history.seed); }
};

// `recipe` must outlive the parsing.
void AddRecipeOptions(CLI::App& app, Recipe& recipe);

// The rows from which analysts take the members that they ask about.
generate::Rows SampleRows(const Recipe& recipe);

// Has about `statements` statements in the mix, and a fiftieth as many in each other class.
Workload MakeWorkload(const Recipe& recipe, std::size_t statements);

}  // namespace shellcube::workload
