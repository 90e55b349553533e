// Turns one CSV field into the value that it stands for.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "load/csv/csv_dialect.h"

namespace shellcube::load {

inline constexpr Problem kRowsOrValue{
    .what = "could be one value in quotes, or several rows that have quotes in them",
    .remedy = "Pass --no-quotes if the file never quotes its values, or else --quotes."};

// Thread-safety: one thread at a time.
class FieldReader {
 public:
  struct Field {
    std::string_view text;                   // Empty for NULL. It lasts until the next call.
    const Problem* doubt = nullptr;          // See Cells::Doubt.
    const std::string* null_word = nullptr;  // The option that made it NULL.
  };

  // Requires: both outlive this.
  FieldReader(const CsvDialect& dialect, const ReadOptions& options)
      : dialect_(dialect), options_(options) {}

  // From the file's own bytes, or from what a lexer has made of them.
  Field Written(std::size_t column, std::string_view field);
  Field Unquoted(std::size_t column, std::string_view value, bool was_quoted);

 private:
  [[nodiscard]] bool HoldsRows(std::size_t column, std::string_view value) const;
  [[nodiscard]] std::optional<bool> FitsCodes(std::string_view line, std::size_t quoted) const;
  Field WithBackslashes(std::string_view value);

  const CsvDialect& dialect_;
  const ReadOptions& options_;
  std::string rewritten_;
};

}  // namespace shellcube::load
