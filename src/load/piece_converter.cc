#include "load/piece_converter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>
#include <mutex>
#include <ranges>

#include "base/parallel.h"
#include "cluster/rights/withdrawn_ids.h"
#include "load/column_names.h"
#include "load/members.h"
#include "load/missing.h"
#include "load/partition_folders.h"
#include "load/timestamps.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr Problem kBlankString{
    .what = "is a blank string, which in Parquet is not NULL",
    .remedy = "Correct the file or, if it means NULL, pass it to --null, as in --null ''."};

constexpr Problem kInstantAsText{
    .what = "is an instant, whose text depends on the time zone",
    .remedy =
        "Declare a timestamptz measure, or give the level's zone under [zones] in the schema."};

constexpr Problem kZeroOrNull{
    .what = "could be a missing value, or 0 in a spreadsheet's accounting format",
    .remedy = "Export plain numbers or, if it means NULL, pass --null=-."};

constexpr Problem kUnknownKey{
    .what = "may stand for a value that wasn't found, but would replace the facts that have NULL",
    .remedy = "Fill it in or, if it means NULL, pass it to --null."};

template <std::ranges::sized_range Positions>
Column Gather(const Column& from, Positions&& positions) {
  Column column;
  column.resize(std::ranges::size(positions));
  std::int64_t* values = column.values.data();
  std::uint8_t* nulls = column.nulls.data();
  for (const std::uint32_t position : positions) {
    *values++ = from.values[position];
    *nulls++ = from.nulls[position];
  }
  return column;
}

class PieceConverter {
 public:
  PieceConverter(const pb::TableSchema& schema, const Source& source,
                 const ColumnPositions& positions, Piece& piece, const ReadRules& rules,
                 LabelBook& labels, Notes& notes)
      : schema_(schema),
        source_(source),
        positions_(positions),
        piece_(piece),
        rules_(rules),
        labels_(labels),
        notes_(notes) {}

  Result<Converted> Run(Share share) {
    facts_.rows = SC_TRY(piece_.Open());
    if (facts_.rows == 0) return Converted();
    SC_TRY(CheckUnnamedColumns());
    if (rules_.survey != nullptr) SC_TRY(rules_.survey->formats.ReadSkipped(source_, piece_));
    if (schema_.has_entity()) entities_ = SC_TRY(ReadEntities());
    facts_.dimensions.resize(schema_.dimensions_size());
    SC_TRY(ParallelFor(facts_.dimensions.size(), share.threads, [&](std::size_t step) -> Status {
      const std::size_t i = (step + (5 * share.turn)) % facts_.dimensions.size();
      facts_.dimensions[i] = SC_TRY(ReadDimension(schema_.dimensions(static_cast<int>(i))));
      return {};
    }));
    for (const pb::ColumnSchema& measure : schema_.measures()) {
      const Cells cells = SC_TRY(Read(measure, false));
      auto values = SC_TRY(ValuesByRow(measure, cells));
      facts_.measures.push_back({.id = ColumnId{measure.id()},
                                 .is_double = measure.type() == pb::TYPE_DOUBLE,
                                 .column = std::move(values)});
    }
    SC_TRY(NumberNewLabels());
    facts_.entities.assign(entities_.values.begin(), entities_.values.end());
    if (rules_.survey != nullptr) rules_.survey->totals.Read(source_, facts_, piece_);
    if (schema_.has_entity()) SC_TRY(KeepRowsWithEntities(entities_.nulls));
    facts_.measures.push_back(
        {.id = kBatchColumn,
         .column = {.values = WorkVector<std::int64_t>(facts_.rows, rules_.batch),
                    .nulls = WorkVector<std::uint8_t>(facts_.rows)}});
    return Converted{.facts = std::move(facts_), .skipped_rows = skipped_.size()};
  }

 private:
  // Skipped rows read as NULL, so that nothing of theirs reaches the dictionary.
  Result<Cells> Read(const pb::ColumnSchema& column, bool repeats) {
    Cells cells = SC_TRY(piece_.Read(positions_[column.id()], repeats));
    for (const std::uint32_t row : skipped_) cells.codes[row] = Cells::kNull;
    SC_TRY(CheckFolder(column, cells));
    if (const auto& nulls = source_.columns[positions_[column.id()]].nulls) nulls->Apply(cells);
    return cells;
  }

  // Spark and DuckDB would read the folder's value, and other programs the file's.
  Status CheckFolder(const pb::ColumnSchema& column, const Cells& cells) {
    const std::optional<FolderClaim>& claim = source_.columns[positions_[column.id()]].claim;
    if (!claim) return {};
    const std::vector<bool> differs = Contradictions(*claim, cells, TypeOf(column), column);
    const bool is_entity = schema_.has_entity() && ColumnId{column.id()} == kEntityColumn;
    for (std::size_t row = 0; row < facts_.rows; ++row) {
      const std::uint32_t code = cells.codes[row];
      // A row with no entity is left out, or refused for that.
      if (!differs[code] ||
          (is_entity ? code == Cells::kNull : schema_.has_entity() && entities_.nulls[row] != 0)) {
        continue;
      }
      return RefuseRow(column, cells, row,
                       {.what = std::format("disagrees with its folder {}", Excerpt(claim->folder)),
                        .remedy = "Correct the file, or rename the folder."});
    }
    return {};
  }

  [[nodiscard]] const CellType& TypeOf(const pb::ColumnSchema& column) const {
    return source_.columns[positions_[column.id()]].type;
  }

  std::unexpected<Error> Refuse(const pb::ColumnSchema& column, const Cells& cells,
                                std::uint32_t code, Problem problem) {
    return RefuseRow(column, cells, std::ranges::find(cells.codes, code) - cells.codes.begin(),
                     problem);
  }

  std::unexpected<Error> RefuseRow(const pb::ColumnSchema& column, const Cells& cells,
                                   std::size_t row, Problem problem) {
    const std::uint32_t code = cells.codes[row];
    if (source_.is_csv && !IsUtf8(cells.entries[code])) problem = kNotUtf8;
    const std::string value =
        code == Cells::kNull ? "NULL" : Excerpt(Render(cells.entries[code], TypeOf(column)));
    return Fail(code::kBadData,
                std::format("{}, column {} ({}): {} {}", piece_.Locate(row), column.name(),
                            schema::SqlTypeName(column), value, problem.what),
                std::string(problem.remedy));
  }

  // One of pandas' that has no name. Its labels may show a total.
  [[nodiscard]] bool IsIgnoredIndex(std::size_t position) const {
    const SourceColumn& column = source_.columns[position];
    return !column.name.empty() && IsArtefact(column.name) && column.type.kind == CellType::kText &&
           !schema::FindColumn(schema_, column.name);
  }

  Status CheckUnnamedColumns() {
    for (std::size_t i = 0; i < source_.columns.size(); ++i) {
      const SourceColumn& column = source_.columns[i];
      if (IsIgnoredIndex(i)) SC_TRY(CheckDoubts(piece_, column, SC_TRY(piece_.Read(i, false))));
      if (!column.name.empty()) continue;
      const Cells cells = SC_TRY(piece_.Read(i, false));
      // pandas and R begin each row with its number unless they are told not to.
      const auto filled = std::ranges::find_if(cells.codes, [&](std::uint32_t code) {
        return code != Cells::kNull &&
               (i > 0 || !std::ranges::all_of(cells.entries[code], absl::ascii_isdigit));
      });
      if (filled == cells.codes.end()) continue;
      return Fail(code::kBadData,
                  std::format("{}, column {}: the column has a value but no name",
                              piece_.Locate(filled - cells.codes.begin()), i + 1),
                  "Name the column, or remove it. If it holds row names, export without them.");
    }
    return {};
  }

  // The value of each entry that `codes` uses. The other entries aren't even checked.
  Result<Column> ValuesByCode(const pb::ColumnSchema& column, const Cells& cells,
                              std::ranges::range auto&& codes) {
    Column values{.values = WorkVector<std::int64_t>(cells.entries.size()),
                  .nulls = WorkVector<std::uint8_t>(cells.entries.size(), 1)};
    for (const std::uint32_t code : codes) values.nulls[code] = 0;
    values.nulls[Cells::kNull] = 1;
    std::vector<std::uint32_t> used;
    for (std::uint32_t code = 0; code < values.size(); ++code) {
      if (values.nulls[code] == 0) used.push_back(code);
    }
    if (!used.empty() && TypeOf(column).kind == CellType::kOther) {
      return Refuse(column, cells, used.front(),
                    {.what = "has a Parquet type that can't be loaded",
                     .remedy = "Export it as text, a number or a date."});
    }
    for (const auto& [code, problem] : cells.doubts) {
      const bool is_settled =
          IsInfiniteTime(cells.entries[code], TypeOf(column))
              ? schema::IsTimestamp(column.type()) || rules_.keeps_marks
              : IsNullOrLabel(problem) && (column.type() != pb::TYPE_TEXT || rules_.keeps_marks);
      if (values.nulls[code] == 0 && !is_settled) {
        return Refuse(column, cells, code, problem);
      }
    }
    SC_TRY(column.type() == pb::TYPE_TEXT ? NumberLabels(column, cells, used, values)
                                          : ConvertEntries(column, cells, used, values));
    return values;
  }

  Result<Column> ValuesByRow(const pb::ColumnSchema& column, const Cells& cells) {
    return Gather(SC_TRY(ValuesByCode(column, cells, cells.codes)), cells.codes);
  }

  // Whether the cell marks a missing value. If so, the user hears how it is read.
  bool NoteMark(const pb::ColumnSchema& column, std::string_view cell) {
    if (MissingMarkOf(cell) == MissingMark::kNone) return false;
    notes_.Add(std::format("In {}, {}", column.name(), MarkRemark(cell, column.type())));
    return true;
  }

  Status ConvertEntries(const pb::ColumnSchema& column, const Cells& cells,
                        std::span<const std::uint32_t> used, Column& values) {
    const CellType& type = TypeOf(column);
    const bool is_level = labels_.Has(column.id()) && ColumnId{column.id()} != kEntityColumn;
    const bool is_spelled = source_.columns[positions_[column.id()]].is_spelled;
    // An entity that is NULL is refused for that.
    const bool is_key =
        source_.columns[positions_[column.id()]].is_key && ColumnId{column.id()} != kEntityColumn;
    for (const std::uint32_t code : used) {
      Parsed<Value> value = Convert(cells.entries[code], type, column);
      if (!value && is_spelled && IsNumber(column) && IsPaddedDash(cells.entries[code]))
        return Refuse(column, cells, code, kZeroOrNull);
      if (!value && is_spelled && is_key && MayHideValue(cells.entries[code]))
        return Refuse(column, cells, code, kUnknownKey);
      if (is_spelled && NoteMark(column, cells.entries[code]) && !value) value = Value();
      if (!value) return Refuse(column, cells, code, value.error());
      if (!is_spelled && !*value) return Refuse(column, cells, code, kBlankString);
      values.values[code] = value->value_or(0);
      values.nulls[code] = value->has_value() ? 0 : 1;
    }
    if (rules_.survey != nullptr) {
      rules_.survey->sentinels.Read(column, type, cells, piece_, values);
      rules_.survey->formats.Read(source_, source_.columns[positions_[column.id()]], column, cells,
                                  values);
    }
    if (!is_level) return {};
    std::vector<std::int64_t> distinct;
    for (const std::uint32_t code : used) {
      if (values.nulls[code] == 0) distinct.push_back(values.values[code]);
    }
    return labels_.Note(column.id(), distinct);
  }

  Status NumberLabels(const pb::ColumnSchema& column, const Cells& cells,
                      std::span<const std::uint32_t> used, Column& values) {
    const CellType& type = TypeOf(column);
    const bool has_zone = !column.zone().empty();
    const bool is_text = type.kind == CellType::kText && !has_zone;
    const bool is_spelled = source_.columns[positions_[column.id()]].is_spelled;
    if (type.zone && !has_zone && !used.empty() && !rules_.keeps_marks)
      return Refuse(column, cells, used.front(), kInstantAsText);
    std::vector<std::string> rendered(is_text ? 0 : used.size());
    std::vector<std::string_view> labels(used.size());
    for (std::size_t i = 0; i < used.size(); ++i) {
      labels[i] = cells.entries[used[i]];
      if (!rules_.keeps_marks && IsRoughFloat(labels[i], type)) {
        return Refuse(column, cells, used[i], kRoughFloat);
      }
      if (is_text) continue;
      Parsed<std::string> label =
          has_zone ? LabelInZone(labels[i], type, column) : Render(labels[i], type);
      if (!label) return Refuse(column, cells, used[i], label.error());
      labels[i] = rendered[i] = std::move(*label);
    }

    const LabelBook::Numbers known = labels_.Find(column.id(), labels);
    pb::ColumnDelta unknown;
    bool has_padding = false;
    for (std::size_t i = 0; i < used.size(); ++i) {
      values.values[used[i]] = known[i];
      if (known[i] != LabelBook::kUnknown) continue;
      if (const auto checked = CheckLabel(labels[i]); !checked) {
        return Refuse(column, cells, used[i], checked.error());
      }
      if (is_spelled && MissingMarkOf(labels[i]) == MissingMark::kLikelyLabel) {
        NoteMark(column, labels[i]);
      }
      has_padding |= labels[i].starts_with(' ') || labels[i].ends_with(' ');
      values.values[used[i]] = ~std::int64_t{unknown.labels().lengths_size()};
      schema::AddLabel(*unknown.mutable_labels(), labels[i]);
    }
    if (has_padding) {
      notes_.Add("Some text begins or ends with a space, which is kept; --trim drops such spaces.");
    }
    if (!unknown.has_labels()) return {};
    unknown.set_id(column.id());
    const std::scoped_lock lock(new_labels_mutex_);
    *new_labels_.add_columns() = std::move(unknown);
    return {};
  }

  // All the columns' new labels go to the book together, since it may have to ask the writer.
  // Until then, each has stood as the complement of its position among its column's.
  Status NumberNewLabels() {
    if (new_labels_.columns().empty()) return {};
    absl::flat_hash_map<ColumnId, Column*> columns = {{kEntityColumn, &entities_}};
    for (fragment::DimensionFacts& dimension : facts_.dimensions) {
      for (auto [id, path] : std::views::zip(dimension.levels, dimension.paths))
        columns[id] = &path;
    }
    const LabelBook::Numbers numbers = SC_TRY(labels_.Add(new_labels_));
    for (const std::int64_t* next = numbers.data(); const auto& column : new_labels_.columns()) {
      for (std::int64_t& value : columns.at(ColumnId{column.id()})->values) {
        if (value < 0) value = next[~value];
      }
      next += column.labels().lengths_size();
    }
    return {};
  }

  Result<fragment::DimensionFacts> ReadDimension(const pb::DimensionSchema& dimension) {
    fragment::DimensionFacts facts{.members = std::vector<std::uint32_t>(facts_.rows)};
    std::size_t parents = 1;
    for (const pb::ColumnSchema& level : dimension.levels()) {
      const Cells cells = SC_TRY(Read(level, true));
      const std::vector<Member> members =
          Descend(facts.members, parents, cells.codes, cells.entries.size());
      const auto codes = members | std::views::transform(&Member::code);
      for (Column& above : facts.paths) {
        above = Gather(above, members | std::views::transform(&Member::parent));
      }
      facts.paths.push_back(Gather(SC_TRY(ValuesByCode(level, cells, codes)), codes));
      facts.levels.push_back(ColumnId{level.id()});
      parents = members.size();
    }
    return facts;
  }

  [[nodiscard]] bool IsBlank(std::size_t row) const {
    const auto is_written = [&](ColumnId id, const Value& value) {
      return value && !source_.columns[positions_[std::to_underlying(id)]].is_from_folder;
    };
    for (const fragment::DimensionFacts& dimension : facts_.dimensions) {
      for (const auto& [id, path] : std::views::zip(dimension.levels, dimension.paths)) {
        if (is_written(id, path[dimension.members[row]])) return false;
      }
    }
    return source_.is_csv && std::ranges::none_of(facts_.measures, [&](const auto& measure) {
             return is_written(measure.id, measure.column[row]);
           });
  }

  [[nodiscard]] bool IsWithdrawn(std::string_view cell, bool were_text) const {
    const pb::ColumnSchema& entity = schema_.entity();
    if (cluster::IsListed(rules_.withdrawn, Render(cell, TypeOf(entity)))) return true;
    if (entity.type() == pb::TYPE_TEXT) return false;
    const Parsed<Value> key = Convert(cell, TypeOf(entity), entity);
    if (!key || !*key) return false;
    return rules_.withdrawn.contains(key->value_or(0)) ||
           (were_text && cluster::IsListedAsText(rules_.withdrawn, key->value_or(0)));
  }

  Result<Column> ReadEntities() {
    const pb::ColumnSchema& entity = schema_.entity();
    Cells cells = SC_TRY(Read(entity, entity.type() == pb::TYPE_TEXT));
    const bool were_text = cluster::MayHaveHashes(rules_.withdrawn);
    for (std::uint32_t row = 0; row < facts_.rows && !rules_.withdrawn.empty(); ++row) {
      const std::uint32_t code = cells.codes[row];
      if (code == Cells::kNull || !IsWithdrawn(cells.entries[code], were_text)) continue;
      if (!rules_.skip_withdrawn) {
        return Refuse(entity, cells, code,
                      {.what = "has been withdrawn",
                       .remedy = "Remove their rows, or pass --skip-withdrawn to leave them out."});
      }
      skipped_.push_back(row);
      cells.codes[row] = Cells::kNull;
    }
    return ValuesByRow(entity, cells);
  }

  // Only skipped and blank rows may lack an entity.
  Status KeepRowsWithEntities(std::span<const std::uint8_t> nulls) {
    std::vector<std::uint32_t> kept;
    kept.reserve(facts_.rows);
    for (std::uint32_t row = 0; row < facts_.rows; ++row) {
      if (nulls[row] == 0) {
        kept.push_back(row);
      } else if (!std::ranges::binary_search(skipped_, row) && !IsBlank(row)) {
        return Fail(code::kBadData,
                    std::format("{}, column {}: the entity is NULL", piece_.Locate(row),
                                schema_.entity().name()),
                    "Fill it in, or remove the row.");
      }
    }
    if (kept.size() < facts_.rows) facts_ = fragment::Take(std::move(facts_), kept);
    return {};
  }

  const pb::TableSchema& schema_;
  const Source& source_;
  const ColumnPositions& positions_;
  Piece& piece_;
  const ReadRules& rules_;
  LabelBook& labels_;
  Notes& notes_;
  fragment::Facts facts_;
  Column entities_;
  std::vector<std::uint32_t> skipped_;  // Rows of withdrawn entities.
  std::mutex new_labels_mutex_;
  pb::DictionaryDelta new_labels_;
};

}  // namespace

Result<ColumnPositions> MatchColumns(const pb::TableSchema& schema, const Source& source) {
  const std::string file = source.path.string();
  absl::flat_hash_map<std::string_view, std::size_t> unmatched;
  for (std::size_t i = 0; i < source.columns.size(); ++i) {
    const std::string& name = source.columns[i].name;
    if (source.columns[i].is_skipped) continue;
    if (!unmatched.emplace(name, i).second && !IsArtefact(name)) {
      return Fail(code::kBadData, std::format("{} has two columns named {}", file, Excerpt(name)),
                  "Remove or rename one.");
    }
  }
  ColumnPositions positions;
  std::vector<std::string> missing;
  for (const schema::ColumnRef& ref : schema::Columns(schema)) {
    positions.resize(std::max<std::size_t>(positions.size(), ref.column->id() + 1));
    if (auto match = unmatched.extract(ref.name())) {
      positions[ref.column->id()] = match.mapped();
    } else {
      missing.push_back(ref.name());
    }
  }
  const std::string lack =
      missing.empty()
          ? ""
          : std::format("lacks column '{}'{}", missing.front(),
                        missing.size() == 1 ? "" : std::format(" and {} more", missing.size() - 1));
  for (const SourceColumn& column : source.columns) {
    if (!unmatched.contains(column.name) || IsArtefact(column.name)) continue;
    return Fail(
        code::kBadData,
        std::format("{} has column {}, which table {} doesn't{}{}", file, Excerpt(column.name),
                    schema.name(), lack.empty() ? "" : ", and ", lack),
        schema::Suggest(column.name, missing,
                        "Remove it, pass --skip-unknown, or use `shellcube alter` to add it to the "
                        "table or to its skip list."));
  }
  if (missing.empty()) return positions;
  return Fail(code::kBadData, std::format("{} {}", file, lack),
              "Give every column of the table, even one that is empty. With --missing-null, only "
              "the entity and the columns of --replace-by are needed.");
}

Result<Converted> ConvertPiece(const pb::TableSchema& schema, const Source& source,
                               const ColumnPositions& positions, Piece& piece,
                               const ReadRules& rules, LabelBook& labels, Notes& notes,
                               Share share) {
  return PieceConverter(schema, source, positions, piece, rules, labels, notes).Run(share);
}

}  // namespace shellcube::load
