// An input file, cut into pieces that threads can read side by side.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "load/cells.h"
#include "load/null_codes.h"
#include "proto/table.pb.h"

namespace shellcube::load {

// Pieces are cut so that the facts of one take no more memory than this.
inline constexpr std::size_t kMostFactsBytes = 96 << 20;

// What the user has said about the files. Whatever is unset is found from each file.
// Each must count in DigestOfOptions, and apply to every format or refuse the file.
struct ReadOptions {
  std::string encoding;  // Of CSV, as TextStream takes it.
  std::optional<char> delimiter;
  Spelling spelling;
  std::vector<std::string> nulls;   // Values that mean NULL.
  bool trim = false;                // Whether spaces around CSV text are dropped.
  std::vector<std::string> labels;  // Values that stand for no missing one, nor for a total.
  bool may_have_totals = true;      // Otherwise a row that is the sum of the others is a fact.
  std::size_t header_line = 0;      // From 1.
  std::string bare_column;          // If set, each CSV line is a value of it, and none is a header.
  std::optional<bool> has_quotes;
  std::optional<bool> has_escapes;   // As in PostgreSQL's text format, which has no quotes.
  std::optional<bool> has_comments;  // Whether a CSV line that begins with # is one.
  bool missing_null = false;         // Whether a level or measure that a file lacks is NULL.
  bool skip_unknown = false;         // Whether a column that the table lacks is passed over.
  std::size_t piece_rows = 1 << 17;
  // The ids of the columns whose values choose facts to remove. A file must really have them.
  std::vector<std::uint32_t> keys;
  bool wants_only_keys = false;

  [[nodiscard]] bool IsKey(const pb::ColumnSchema& column) const {
    return std::ranges::contains(keys, column.id());
  }

  // Those that a file may have.
  [[nodiscard]] std::string Delimiters() const {
    return delimiter ? std::string(1, *delimiter) : ",;\t|";
  }
  // For text outside CSV, whose habits no other value is asked to prove.
  [[nodiscard]] Spelling SpellingOfPrograms() const {
    return {.decimal_mark = std::max(spelling.decimal_mark, DecimalMark::kLikelyPoint),
            .date_order = spelling.date_order};
  }
  // For such text in a column, which may be null: the user's word, and then the schema's.
  [[nodiscard]] Spelling SpellingOf(const pb::ColumnSchema* column) const;
  // Whether 1.000 is as likely a thousand as one, whatever wrote it: in a whole id or key.
  [[nodiscard]] bool DoubtsPoint(const pb::ColumnSchema& column) const;
  [[nodiscard]] bool MayHaveQuotes() const { return has_quotes.value_or(has_escapes != true); }
};

// Some consecutive rows. It must not outlive its Source. Thread-safety: any thread, once opened.
class Piece {
 public:
  virtual ~Piece() = default;

  // Does the work that all columns share, and returns the number of rows. Call it first. It may
  // wait for the file's earlier pieces to be opened, as may Locate.
  virtual Result<std::size_t> Open() = 0;

  // With `repeats`, equal values will mostly share a code, which may cost a hash for each row.
  // Requires: each column is read at most once.
  virtual Result<Cells> Read(std::size_t column, bool repeats) = 0;

  // Such as "visits.csv, row 17 (line 19)".
  virtual std::string Locate(std::size_t row) = 0;

  // How much of the file's size this piece stands for.
  [[nodiscard]] virtual std::uint64_t bytes() const = 0;
};

// What a folder's name says of a column that the file has too.
struct FolderClaim {
  std::string folder;  // As it is written, such as year=2026.
  std::string text;
  bool may_be_null = false;
  Spelling spelling;
  std::vector<std::string> nulls;  // The user's and the schema's.
};

struct SourceColumn {
  std::string name;    // See ColumnNames. Spreadsheets write empty columns with no name.
  std::string header;  // As it is written.
  CellType type;
  std::string zone;         // The name of the type's, if it has one.
  int precision = 0;        // Of a decimal, or the bits of an integer.
  bool is_spelled = false;  // Its text may stand for any type, as in CSV.
  bool is_from_folder = false;
  bool is_skipped = false;
  bool is_key = false;  // See ReadOptions::keys.
  std::optional<FolderClaim> claim;
  std::shared_ptr<const NullCodes> nulls;  // If there are any. Of CSV, even if it is skipped.
};

// An open Source holds no descriptor until its pieces are asked for.
class Source {
 public:
  virtual ~Source() = default;

  // The next piece, which must be opened, or null at the end. Not thread-safe.
  virtual Result<std::unique_ptr<Piece>> Next() = 0;

  // Up to `count` pieces of about `rows` rows each, as far apart as is cheap.
  virtual Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count,
                                                             std::size_t rows) = 0;

  std::filesystem::path path;
  // Each tells apart the values that its folders' names give it. The first is today's form, and the
  // others are those under which it may have been loaded before.
  std::vector<std::string> partitions = {""};
  std::vector<SourceColumn> columns;
  std::vector<std::string> notes;  // Sentences about what is passed over.
  std::uint64_t bytes = 0;
  std::uint64_t estimated_rows = 0;
  std::size_t estimated_pieces = 0;
  bool is_csv = false;
};

using Sources = std::vector<std::unique_ptr<Source>>;

std::uint64_t EstimatedRows(const Sources& sources);

// Tells each file's format from its first bytes. A `schema` helps to find a CSV file's header and
// spellings. It must outlive the sources.
Result<Sources> OpenSources(std::span<const std::filesystem::path> files,
                            const ReadOptions& options, const pb::TableSchema* schema);

// Refuses what a load would, whatever type the column is given. `cells` are from `piece`.
Status CheckDoubts(Piece& piece, const SourceColumn& column, const Cells& cells);

// A header's cell as a SourceColumn's name: in lower case, and on one line. One that is too long
// for a column keeps its start, and ends in a hash of the whole.
std::string FoldName(std::string_view name);

// Whether spreadsheets or data frames add a column of this name of their own accord.
inline bool IsArtefact(std::string_view name) {
  return name.empty() || name == "__index_level_0__";
}

}  // namespace shellcube::load
