#include "load/partition_folders.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <iterator>
#include <limits>
#include <ranges>
#include <set>

#include "load/column_names.h"
#include "load/input/s3.h"
#include "load/missing.h"
#include "load/timestamps.h"
#include "schema/column_changes.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

struct Constant {
  std::optional<std::string> value;
  bool may_be_null = false;
  bool is_disputed = false;
  std::optional<std::string> normal;  // The same for every spelling of the value.
  std::uint32_t column_id = 0;
  std::string first_name;       // The column's. Empty if no folder gives it a value.
  std::size_t drop = SIZE_MAX;  // Its place among the table's dropped columns.
  std::size_t height = 0;       // Its folder's place in FoldersOn.
};

using Constants = std::vector<Constant>;

constexpr Problem kLinkOrTarget{
    .what = "is in a folder above a link, but the link's target is in another partition",
    .remedy = "Name the file by a whole path that has the partition which is meant."};

// The file's folder, however it is spelt: a link's own before that of its target.
std::vector<std::filesystem::path> WaysTo(const std::filesystem::path& file) {
  if (IsS3(file)) return {file.parent_path()};
  std::error_code ignored;
  const std::filesystem::path folder = std::filesystem::absolute(file, ignored).parent_path();
  Storage& disk = StorageOf(file);
  return {folder.lexically_normal(), disk.RealPath(folder), disk.RealPath(file).parent_path()};
}

// The names that have an equals sign, and in each way the inner first.
std::vector<std::string> FoldersOn(const std::vector<std::filesystem::path>& ways) {
  std::vector<std::string> names;
  for (const std::filesystem::path& way : ways) {
    for (const std::string name : way | std::views::reverse) {
      if (name.contains('=') && !std::ranges::contains(names, name)) names.push_back(name);
    }
  }
  return names;
}

// A column's format settles what has two readings. But programs name folders with a point, whatever
// the files have.
Spelling SpellingOfFolder(std::string_view written, const pb::ColumnSchema* column,
                          const ReadOptions& options) {
  const Spelling spelling = options.SpellingOf(column);
  const std::string text = arrow::util::UriUnescape(written);
  const bool speaks_for_itself =
      spelling.date_order != DateOrder::kUnknown
          ? DateOrderOf(text) != DateOrder::kUnknown
          : DecimalMarkOf(text) != DecimalMark::kUnknown ||
                (spelling.decimal_mark == DecimalMark::kComma && text.contains('.'));
  return spelling.is_assumed && speaks_for_itself ? Spelling() : spelling;
}

// DuckDB and pandas have named the folder of NULLs "NULL" and "nan", which for Spark are labels.
Constant ConstantOf(std::string_view written, const ReadOptions& options) {
  std::string value = arrow::util::UriUnescape(written);
  if (options.trim) absl::StripAsciiWhitespace(&value);
  if (value == "__HIVE_DEFAULT_PARTITION__" || std::ranges::contains(options.nulls, value))
    return {};
  const bool may_be_null = MissingMarkOf(value) == MissingMark::kLikelyNull &&
                           !std::ranges::contains(options.labels, value);
  return {.value = std::move(value), .may_be_null = may_be_null};
}

// Writers differ on how they name the folders of NULL and of the empty string.
FolderClaim ClaimOf(const std::string& folder, std::size_t equals, const pb::ColumnSchema* column,
                    const ReadOptions& options) {
  const std::string written = folder.substr(equals + 1);
  std::string text = arrow::util::UriUnescape(written);
  std::vector<std::string> nulls = options.nulls;
  if (column != nullptr) std::ranges::copy(column->nulls(), std::back_inserter(nulls));
  const bool may_be_null =
      !ConstantOf(written, options).value || std::ranges::contains(nulls, text) ||
      absl::StripAsciiWhitespace(text).empty() || MissingMarkOf(text) != MissingMark::kNone;
  return {.folder = folder,
          .text = std::move(text),
          .may_be_null = may_be_null,
          .spelling = SpellingOfFolder(written, column, options),
          .nulls = std::move(nulls)};
}

// A float's folder may have the digits of its 32 bits or of its 64, or only 15, as from R.
bool IsOneFloat(double a, double b, bool is_narrow) {
  if (a == b || (std::isnan(a) && std::isnan(b))) return true;
  const bool are_whole = a == std::trunc(a) && b == std::trunc(b);
  if (are_whole && !is_narrow && std::abs(a) < 0x1p53) return false;
  if (std::format("{:.15g}", a) == std::format("{:.15g}", b)) return true;
  const auto rounds_to = [](double from, double to) {
    return std::abs(from) <= std::numeric_limits<float>::max() && static_cast<float>(from) == to;
  };
  return rounds_to(a, b) || rounds_to(b, a);
}

bool IsNarrowFloat(std::string_view cell, const CellType& type) {
  return type.kind == CellType::kFloat && cell.size() <= sizeof(float);
}

bool IsOneValue(std::int64_t a, std::int64_t b, const pb::ColumnSchema& column, bool is_narrow) {
  if (column.type() != pb::TYPE_DOUBLE) return a == b;
  return IsOneFloat(DecodeDouble(a), DecodeDouble(b), is_narrow);
}

bool IsNan(std::string_view cell, const CellType& type, const pb::ColumnSchema& column) {
  if (type.kind == CellType::kFloat) return std::isnan(DoubleOf(cell));
  return type.kind == CellType::kText && column.type() == pb::TYPE_DOUBLE &&
         absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(cell), "nan");
}

// Typed values have many spellings, such as 01 and True.
bool IsSpellingOf(std::string_view text, std::string_view cell, const CellType& type) {
  if (type.kind == CellType::kTimestamp) return ParseTimestamp(text, type) == TimeOf(cell, type);
  if (type.kind == CellType::kText) {
    if (absl::StripAsciiWhitespace(cell) == absl::StripAsciiWhitespace(text)) return true;
    const std::optional<absl::Time> time = ParseTimestamp(text, type);
    return time && (text.contains(':') || cell.contains(':')) && time == ParseTimestamp(cell, type);
  }
  const std::string own = Render(cell, type);
  double first = 0;
  double second = 0;
  if (absl::EqualsIgnoreCase(own, text)) return true;
  if (!absl::SimpleAtod(text, &second)) return false;
  if (type.kind != CellType::kFloat) return absl::SimpleAtod(own, &first) && first == second;
  return IsOneFloat(DoubleOf(cell), second, IsNarrowFloat(cell, type));
}

// The values that `text` may stand for. Programs name folders with a point, whatever the files
// have.
std::vector<std::int64_t> ValuesOf(std::string_view text, const pb::ColumnSchema& column,
                                   Spelling spelling) {
  std::vector<std::int64_t> values;
  for (const DecimalMark mark : {spelling.decimal_mark, DecimalMark::kPoint}) {
    spelling.decimal_mark = mark;
    if (const Value value = ParseValue(text, column, spelling).value_or(Value()))
      values.push_back(*value);
  }
  return values;
}

// Whether the folder has a value of --null, however it is written.
bool NamesNull(const FolderClaim& claim) {
  for (const pb::Type type : {pb::TYPE_DOUBLE, pb::TYPE_DATE, pb::TYPE_BOOLEAN}) {
    pb::ColumnSchema column;
    column.set_type(type);
    for (const std::int64_t own : ValuesOf(claim.text, column, claim.spelling)) {
      for (const std::string& null : claim.nulls) {
        for (const std::int64_t value : ValuesOf(null, column, claim.spelling)) {
          if (IsOneValue(own, value, column, false)) return true;
        }
      }
    }
  }
  return false;
}

// As Spark and pyarrow write integers and dates. What doesn't convert is refused later, or NULL.
std::optional<std::string> NormalForm(const std::optional<std::string>& text,
                                      const pb::ColumnSchema& column, Spelling spelling) {
  if (!text || column.type() == pb::TYPE_TEXT) return text;
  const Value value = ParseValue(*text, column, spelling).value_or(Value());
  if (!value) return std::nullopt;
  if (column.type() == pb::TYPE_DATE) return RenderDay(*value);
  if (column.type() == pb::TYPE_BOOLEAN) return *value != 0 ? "true" : "false";
  if (column.type() == pb::TYPE_DOUBLE) return std::format("{}", DecodeDouble(*value));
  return Render({reinterpret_cast<const char*>(&*value), sizeof *value},
                {.kind = CellType::kSigned, .scale = static_cast<int>(column.scale())});
}

class PartitionPiece : public Piece {
 public:
  PartitionPiece(std::unique_ptr<Piece> own, std::size_t own_columns, const Constants& constants)
      : own_(std::move(own)), own_columns_(own_columns), constants_(constants) {}

  Result<std::size_t> Open() override { return rows_ = SC_TRY(own_->Open()); }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    if (column < own_columns_) return own_->Read(column, repeats);
    Cells cells;
    const Constant& constant = constants_[column - own_columns_];
    if (constant.value) cells.entries.emplace_back(*constant.value);
    if (constant.may_be_null) cells.doubts.push_back({.code = 1, .problem = kNullOrLabel});
    if (constant.is_disputed) cells.doubts.push_back({.code = 1, .problem = kLinkOrTarget});
    cells.codes.assign(rows_, cells.entries.size() - 1);
    return cells;
  }

  std::string Locate(std::size_t row) override { return own_->Locate(row); }
  [[nodiscard]] std::uint64_t bytes() const override { return own_->bytes(); }

 private:
  const std::unique_ptr<Piece> own_;
  const std::size_t own_columns_;
  const Constants& constants_;
  std::size_t rows_ = 0;
};

class PartitionSource : public Source {
 public:
  PartitionSource(std::unique_ptr<Source> file, std::vector<SourceColumn> all, Constants constants)
      : Source(*file), file_(std::move(file)), constants_(std::move(constants)) {
    columns = std::move(all);
    // The table may have lacked its later columns, or still had those that it has dropped. Release
    // 0.3.0 went by the spelling, and up to 0.4.0 only the folders that the argument spelt counted.
    partitions.clear();
    std::set<std::uint32_t, std::greater<>> newest;
    std::set<std::size_t, std::greater<>> drops = {SIZE_MAX};
    std::set<std::size_t, std::greater<>> heights;
    for (const Constant& constant : constants_) {
      if (constant.first_name.empty()) continue;
      newest.insert(constant.column_id);
      drops.insert(constant.drop);
      heights.insert(constant.height);
    }
    for (const auto [drop, id, height] : std::views::cartesian_product(drops, newest, heights)) {
      for (const auto form : {&Constant::normal, &Constant::value}) {
        std::string partition = PartitionOf(form, id, drop, height);
        if (!std::ranges::contains(partitions, partition))
          partitions.push_back(std::move(partition));
      }
    }
    partitions.emplace_back();
  }

  Result<std::unique_ptr<Piece>> Next() override {
    std::unique_ptr<Piece> piece = SC_TRY(file_->Next());
    return piece ? Widen(std::move(piece)) : nullptr;
  }

  Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count, std::size_t rows) override {
    std::vector<std::unique_ptr<Piece>> pieces = SC_TRY(file_->Sample(count, rows));
    for (std::unique_ptr<Piece>& piece : pieces) piece = Widen(std::move(piece));
    return pieces;
  }

 private:
  [[nodiscard]] std::string PartitionOf(std::optional<std::string> Constant::* form,
                                        std::uint32_t newest_column, std::size_t next_drop,
                                        std::size_t height) const {
    std::set<std::string> pairs;
    for (const Constant& constant : constants_) {
      if (constant.first_name.empty() || constant.column_id > newest_column ||
          constant.drop < next_drop || constant.height > height) {
        continue;
      }
      pairs.insert(constant.first_name + (constant.*form ? "=" + *(constant.*form) : "") + '\0');
    }
    return absl::StrJoin(pairs, "");
  }

  [[nodiscard]] std::unique_ptr<Piece> Widen(std::unique_ptr<Piece> piece) const {
    return std::make_unique<PartitionPiece>(std::move(piece), file_->columns.size(), constants_);
  }

  const std::unique_ptr<Source> file_;
  const Constants constants_;
};

// Adds a column for each.
Constants ConstantsOfFolders(const std::filesystem::path& file, const ReadOptions& options,
                             const pb::TableSchema* schema, std::vector<SourceColumn>& columns) {
  const std::vector<std::filesystem::path> ways = WaysTo(file);
  const std::vector<std::string> folders = FoldersOn(ways);
  if (folders.empty()) return {};
  const ColumnNames names(schema);
  const auto column_of = [&](const std::string& folder) {
    return names.Resolve(arrow::util::UriUnescape(folder.substr(0, folder.find('='))));
  };
  const std::vector<std::string> spelt = FoldersOn({file.parent_path()});
  const std::vector<std::string> real = FoldersOn({ways.back()});
  Constants constants;
  // Of two folders that name one column, the inner counts.
  for (const auto& [height, folder] : std::views::enumerate(folders)) {
    const std::size_t equals = folder.find('=');
    if (equals == 0) continue;
    const std::string name = column_of(folder);
    if (schema != nullptr && !names.Has(name)) continue;
    if (const auto known = std::ranges::find(columns, name, &SourceColumn::name);
        known != columns.end()) {
      if (!known->is_from_folder && !known->claim)
        known->claim = ClaimOf(folder, equals, names.Find(name), options);
      continue;
    }
    const Spelling spelling =
        SpellingOfFolder(folder.substr(equals + 1), names.Find(name), options);
    columns.push_back(
        {.name = name, .type = {.spelling = spelling}, .is_spelled = true, .is_from_folder = true});
    Constant& constant = constants.emplace_back(ConstantOf(folder.substr(equals + 1), options));
    constant.first_name = name;
    constant.height = height;
    const auto rival = std::ranges::find(real, name, column_of);
    constant.is_disputed =
        rival != real.end() && *rival != folder && !std::ranges::contains(spelt, folder);
    if (constant.is_disputed && !constant.value) constant.value = folder.substr(equals + 1);
    if (const auto ref = schema != nullptr ? schema::FindColumn(*schema, name) : std::nullopt) {
      constant.normal = NormalForm(constant.value, *ref->column, spelling);
      constant.column_id = ref->column->id();
      constant.first_name = schema::FirstName(*ref->column);
    }
  }
  return constants;
}

// They only tell the file apart, as they did when it was loaded before the drop.
void AddConstantsOfDropped(const Source& file, const ReadOptions& options,
                           const pb::TableSchema& schema, Constants& constants) {
  if (schema.changes().empty() || !MayBePartitioned(file.path)) return;
  std::uint64_t before = 0;
  for (const auto& [place, change] : std::views::enumerate(schema.changes())) {
    const std::array seen{std::exchange(before, change.id())};
    if (!change.has_dropped()) continue;
    const pb::TableSchema then = schema::NamedAsOf(schema, seen);
    const ColumnNames names(&then);
    std::vector<SourceColumn> columns = file.columns;
    for (SourceColumn& column : columns) column.name = names.Resolve(column.header);
    for (Constant& constant : ConstantsOfFolders(file.path, options, &then, columns)) {
      constant.drop = place;
      if (constant.column_id == change.dropped().id()) constants.push_back(std::move(constant));
    }
  }
}

void AddMissing(const pb::TableSchema& schema, const ReadOptions& options, Source& file,
                std::vector<SourceColumn>& columns, Constants& constants) {
  std::vector<schema::ColumnRef> missing = schema::Columns(schema);
  const auto take_out = [&](const std::vector<SourceColumn>& given) {
    return std::erase_if(missing, [&](const schema::ColumnRef& ref) {
      return std::ranges::contains(given, ref.name(), &SourceColumn::name);
    });
  };
  // A file with none of the table's columns has no header, or is another table's.
  if (take_out(file.columns) == 0) return;
  take_out(columns);
  for (const schema::ColumnRef& ref : missing) {
    if (ref.role == schema::Role::kEntity || options.IsKey(*ref.column)) continue;
    columns.push_back({.name = ref.name(), .is_spelled = true, .is_from_folder = true});
    constants.emplace_back();
    file.notes.push_back(std::format("Column '{}' is NULL where a file lacks it.", ref.name()));
  }
}

}  // namespace

bool MayBePartitioned(const std::filesystem::path& file) {
  return !FoldersOn(WaysTo(file)).empty();
}

std::unique_ptr<Source> WithPartitionColumns(std::unique_ptr<Source> file,
                                             const ReadOptions& options,
                                             const pb::TableSchema* schema) {
  std::vector<SourceColumn> columns = file->columns;
  Constants constants = ConstantsOfFolders(file->path, options, schema, columns);
  if (schema != nullptr) {
    if (options.missing_null) AddMissing(*schema, options, *file, columns, constants);
    AddConstantsOfDropped(*file, options, *schema, constants);
  }
  if (constants.empty()) {
    file->columns = std::move(columns);
    return file;
  }
  return std::make_unique<PartitionSource>(std::move(file), std::move(columns),
                                           std::move(constants));
}

std::vector<bool> Contradictions(const FolderClaim& claim, const Cells& cells, const CellType& type,
                                 const pb::ColumnSchema& column) {
  std::vector<bool> differs(cells.entries.size());
  const bool is_text = column.type() == pb::TYPE_TEXT;
  std::vector<std::int64_t> agreeing;
  if (!is_text) agreeing = ValuesOf(claim.text, column, claim.spelling);
  // A folder such as day=05 is about something other than a column of dates.
  if (!is_text && agreeing.empty() && !claim.may_be_null) return differs;
  const bool may_be_null = claim.may_be_null || NamesNull(claim);
  if (may_be_null && !is_text) {
    for (const std::string& null : claim.nulls) {
      std::ranges::copy(ValuesOf(null, column, claim.spelling), std::back_inserter(agreeing));
    }
  }
  differs[Cells::kNull] = !may_be_null;
  for (std::size_t code = 1; code < differs.size() && type.kind != CellType::kOther; ++code) {
    const std::string_view cell = cells.entries[code];
    // For pandas, NaN is NULL.
    if (may_be_null && IsNan(cell, type, column)) continue;
    if (is_text) {
      const bool is_gap = type.kind == CellType::kText && cell.empty();
      differs[code] = !(is_gap && may_be_null) && !IsSpellingOf(claim.text, cell, type);
    } else if (const Parsed<Value> value = Convert(cell, type, column); value && *value) {
      const auto agrees = [&](std::int64_t other) {
        return IsOneValue(**value, other, column, IsNarrowFloat(cell, type));
      };
      differs[code] = std::ranges::none_of(agreeing, agrees) &&
                      !(type.kind == CellType::kFloat && IsSpellingOf(claim.text, cell, type));
    } else {
      // What is neither a value nor a mark is refused for that.
      differs[code] = !may_be_null && (value || MissingMarkOf(cell) != MissingMark::kNone);
    }
  }
  return differs;
}

}  // namespace shellcube::load
