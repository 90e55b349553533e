// The command-line options that name a generated table, alike in every program.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "generate/rows.h"

namespace shellcube::generate {

// `batch` must outlive the parsing.
inline void AddTableOptions(CLI::App& app, Batch& batch) {
  app.add_option("--rows", batch.history_rows, "Rows in the table's whole history");
  app.add_option("--seed", batch.seed, "The same seed gives the same rows");
  app.add_option_function<std::string>(
         "--shape",
         [&batch](const std::string& name) {
           batch.shape = name == "ordered" ? ShapeName::kOrdered : ShapeName::kShuffled;
         },
         "With 'shuffled', other hierarchies and skews, declared in no order of popularity")
      ->check(CLI::IsMember({"ordered", "shuffled"}))
      ->default_str("ordered");
}

}  // namespace shellcube::generate
