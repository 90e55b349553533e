// Proposes a schema for files, for the user to review.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "load/source.h"

namespace shellcube::load {

struct InferOptions {
  ReadOptions read;
  std::string table;                  // By default, after the first file or folder.
  std::string entity;                 // By default, a column whose name suggests one.
  std::vector<std::string> measures;  // Beside those that look like measures.
  std::vector<std::string> levels;    // Beside those that look like levels.
};

struct Inferred {
  pb::TableSchema schema;
  std::vector<std::string> notes;  // What the user should look at.
};

// Types come from every row, and hierarchies from a sample.
Result<Inferred> InferSchema(std::span<const std::filesystem::path> paths,
                             const InferOptions& options);

}  // namespace shellcube::load
