#include "load/infer/infer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <format>
#include <mutex>
#include <ranges>
#include <set>

#include "load/facts_reader.h"
#include "load/file_list.h"
#include "load/infer/column_profile.h"
#include "load/infer/hierarchies.h"
#include "load/input/input.h"
#include "load/piece_converter.h"
#include "load/piece_pool.h"
#include "schema/dictionary.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// A level shows its parent only where its values recur. The sample is held in memory, as text.
constexpr std::size_t kSampleRows = 100'000;
// A second pass over these takes seconds. In larger files the load finds totals and sentinels.
constexpr std::uint64_t kMostRehearsedRows = 2'000'000;
// A hierarchy of plain integers with more members than this at its top is measures that agree.
constexpr std::size_t kMostBands = 100;

// In a file of only numbers, integers with no more values than this are taken for coded answers.
constexpr std::size_t kMostAnswers = 20;

// With fewer values in the sample, a column may be distinct by chance. From the second figure, one
// that is numbered like the rows is too dear as a level. A table with no entity may be a list of
// codes, which are its levels, until it has as many rows as the third.
constexpr std::size_t kLeastNotedIds = 100;
constexpr std::size_t kLeastRowIds = 1000;
constexpr std::uint64_t kMostListedCodes = schema::kMaxLevelValues / 16;

bool IsInteger(const pb::ColumnSchema& column) {
  return column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT;
}

std::string TableNameOf(const std::filesystem::path& path) {
  std::string name =
      FoldName((path.has_filename() ? path : path.parent_path()).filename().string());
  name = name.substr(0, name.find('.'));
  std::ranges::replace_if(name, [](char c) { return !absl::ascii_isalnum(c); }, '_');
  name.erase(name.find_last_not_of("0123456789_") + 1);
  return name.empty() ? "facts" : name.substr(0, schema::kMaxNameBytes);
}

class Inference {
 public:
  Inference(const Sources& sources, const InferOptions& options)
      : sources_(sources), options_(options) {}

  Result<Inferred> Run(std::string table) {
    flat_.set_name(std::move(table));
    for (const SourceColumn& column : sources_.front()->columns) {
      if (IsArtefact(column.name)) continue;
      flat_.add_dimensions()->set_name(std::to_string(flat_.dimensions_size()));
      pb::ColumnSchema& level = *flat_.mutable_dimensions()->rbegin()->add_levels();
      level.set_name(column.name);
      level.set_type(pb::TYPE_TEXT);
      names_.push_back(column.name);
      hints_.push_back(HintOf(column.name));
      if (absl::StripAsciiWhitespace(column.header).size() > schema::kMaxNameBytes) {
        result_.notes.push_back(std::format("{} stands for the longer header \"{}\".", column.name,
                                            absl::Utf8SafeCEscape(column.header)));
      }
    }
    SC_TRY(schema::Validate(flat_));
    schema::AssignIds(flat_);
    SC_TRY(Sample());
    SC_TRY(Profile());

    result_.schema.set_name(flat_.name());
    for (const std::string& name : options_.measures) {
      const std::size_t i = SC_TRY(Find(name));
      measures_.insert(i);
      hints_[i] = Hint::kAmount;
    }
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const bool is_dated = profiles_[i].has_only_dates() || profiles_[i].has_times();
      if (is_dated && NamesADate(names_[i])) hints_[i] = Hint::kDate;
    }
    for (const std::string& name : options_.levels) {
      const std::size_t i = SC_TRY(Find(name));
      levels_.insert(i);
      if (!profiles_[i].has_only_dates()) hints_[i] = Hint::kCode;
    }
    SC_TRY(ChooseEntity());
    SC_TRY(CheckTwins());
    SetRowIdsAside();
    Arrange();
    if (result_.schema.dimensions().empty()) SC_TRY(MakeLevelsOfNumbers());
    for (const std::size_t i : measures_) *result_.schema.add_measures() = Column(i);
    for (std::size_t i = 0; i < names_.size(); ++i) AddNotes(i);
    SC_TRY(schema::Validate(result_.schema));
    return std::move(result_);
  }

 private:
  // Reads every column as text, which any value can be.
  Status Sample() {
    const fragment::Facts facts = SC_TRY(SampleFacts(flat_, sources_, kSampleRows));
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const fragment::DimensionFacts& dimension = facts.dimensions[i];
      SampledColumn& column = sample_.emplace_back(names_[i]);
      for (const std::uint32_t member : dimension.members) {
        column.codes.push_back(dimension.paths.front()[member].value_or(-1) + 1);
        column.distinct = std::max<std::size_t>(column.distinct, column.codes.back());
      }
    }
    return {};
  }

  Status Profile() {
    std::vector<ColumnPositions> positions;
    for (const auto& source : sources_) positions.push_back(SC_TRY(MatchColumns(flat_, *source)));
    profiles_.resize(names_.size());
    std::mutex mutex;
    return ForEachPiece(sources_, [&](std::size_t file, std::unique_ptr<Piece> piece) -> Status {
      SC_TRY(piece->Open());
      for (std::size_t i = 0; i < names_.size(); ++i) {
        const std::size_t position = positions[file][std::to_underlying(kFirstUserColumn) + i];
        const SourceColumn& column = sources_[file]->columns[position];
        const Cells cells = SC_TRY(piece->Read(position, true));
        SC_TRY(CheckDoubts(*piece, column, cells));
        ColumnProfile profile;
        profile.Observe(cells, column);
        const std::scoped_lock lock(mutex);
        profiles_[i].Merge(profile);
      }
      return {};
    });
  }

  [[nodiscard]] Result<std::size_t> Find(const std::string& name) const {
    const auto found = std::ranges::find(names_, FoldName(name));
    if (found != names_.end()) return found - names_.begin();
    return Fail(code::kNotFound, std::format("the files have no column {}", Excerpt(name)),
                schema::Suggest(FoldName(name), names_));
  }

  [[nodiscard]] pb::ColumnSchema Column(std::size_t i) const {
    pb::ColumnSchema column = profiles_[i].Type(hints_[i]);
    if (row_ids_.contains(i)) column.set_type(pb::TYPE_BIGINT);
    column.set_name(names_[i]);
    if (column.type() == pb::TYPE_TEXT && profiles_[i].has_times() && i != entity_) {
      column.set_zone(
          std::ranges::find(sources_.front()->columns, names_[i], &SourceColumn::name)->zone);
    }
    return column;
  }

  // Of the columns named for a person, the one with the most values. A tie goes by their names, so
  // that a study's files agree whatever the order of their columns.
  void GuessEntity() {
    std::vector<std::size_t> people;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      if (NamesAPerson(names_[i]) && !measures_.contains(i) &&
          (IsInteger(Column(i)) || Column(i).type() == pb::TYPE_TEXT)) {
        people.push_back(i);
      }
    }
    if (people.empty()) return;
    std::ranges::sort(people, std::greater(), [&](std::size_t i) {
      return std::tuple(sample_[i].distinct, names_[i].size(), std::string_view(names_[i]));
    });
    entity_ = people.front();
    for (const std::size_t other : people | std::views::drop(1)) {
      result_.notes.push_back(std::format(
          "{} could be the entity in place of {}. A study's tables need the same one, so pass "
          "--entity {} if its others have that.",
          names_[other], names_[*entity_], names_[other]));
    }
  }

  Status ChooseEntity() {
    if (options_.entity.empty()) {
      GuessEntity();
    } else {
      entity_ = SC_TRY(Find(options_.entity));
    }
    if (!entity_) {
      result_.notes.emplace_back(
          "No column looks like an entity. If one says whom each fact is about, pass --entity.");
      return {};
    }
    hints_[*entity_] = Hint::kKey;
    for (const std::string& word : profiles_[*entity_].StrayWords()) {
      if (std::ranges::any_of(word, absl::ascii_isdigit) ||
          std::ranges::contains(options_.read.labels, word)) {
        continue;
      }
      return Fail(
          code::kBadData,
          std::format("column {} has {} among ids that are numbers", names_[*entity_],
                      Excerpt(word)),
          std::format(
              "If its row is a total or a note, remove it. If it is an id, pass --label {}.",
              Excerpt(word)));
    }
    pb::ColumnSchema& entity = *result_.schema.mutable_entity() = Column(*entity_);
    if (entity.type() == pb::TYPE_INTEGER) entity.set_type(pb::TYPE_BIGINT);
    if (profiles_[*entity_].has_nulls() && !sources_.front()->is_csv) {
      result_.notes.push_back(std::format("{} has NULLs, which an entity may not.", entity.name()));
    }
    return {};
  }

  // Programs spell each number in one way, so two ways suggest codes that a number would merge.
  [[nodiscard]] Status CheckTwins() const {
    std::vector<std::string> doubtful;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const pb::Type type = Column(i).type();
      const bool is_amount = hints_[i] == Hint::kAmount || hints_[i] == Hint::kQuantity;
      if (!is_amount && !profiles_[i].twins().empty() &&
          (type == pb::TYPE_NUMERIC || type == pb::TYPE_DOUBLE)) {
        doubtful.push_back(std::format("column {} has both {}", names_[i], profiles_[i].twins()));
      }
    }
    if (doubtful.empty()) return {};
    return Fail(
        code::kBadData,
        std::format("{}, which could be two codes or one number", absl::StrJoin(doubtful, "; ")),
        "Name each such column with --level if it has codes, or else with --measure.");
  }

  // Whether new facts keep bringing new values, as with the id of a row or of a visit: hardly any
  // recurs, or each belongs to one entity and entities have several.
  [[nodiscard]] bool GrowsWithFacts(const SampledColumn& column) const {
    const std::size_t filled = column.codes.size() - std::ranges::count(column.codes, 0U);
    if (100 * column.distinct >= 99 * filled) return true;
    if (!entity_ || column.distinct < 2 * sample_[*entity_].distinct) return false;
    std::vector<std::uint32_t> owners(column.distinct + 1);
    for (const auto [code, entity] : std::views::zip(column.codes, sample_[*entity_].codes)) {
      const std::uint32_t owner = std::exchange(owners[code], entity);
      if (code != 0 && owner != 0 && owner != entity) return false;
    }
    return true;
  }

  // No question groups by one of those. A table with a row for each entity has other ids of theirs.
  [[nodiscard]] bool IsKeyOfRows(std::size_t i) const {
    return hints_[i] == Hint::kKey && 100 * sample_[i].distinct >= 99 * sample_[i].codes.size() &&
           (!entity_ || 10 * sample_[i].distinct > 11 * sample_[*entity_].distinct);
  }

  // As a level, such a column would stop the table's loads once it reached the limit of values.
  void SetRowIdsAside() {
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const bool is_integer = IsInteger(Column(i));
      const bool is_level = is_integer ? !SaysNoRole(hints_[i]) && hints_[i] != Hint::kAmount
                                       : Column(i).type() == pb::TYPE_TEXT;
      if (!is_level || i == entity_ || sample_[i].distinct < kLeastNotedIds ||
          !GrowsWithFacts(sample_[i])) {
        continue;
      }
      std::string_view advice = is_integer ? "If it may pass that, pass --measure."
                                           : "If it may pass that, move it to the list `skip`.";
      const bool is_too_dear = !levels_.contains(i) && sample_[i].distinct >= kLeastRowIds &&
                               (entity_ || EstimatedRows(sources_) > kMostListedCodes);
      if (is_too_dear && is_integer) {
        row_ids_.insert(i);
        measures_.insert(i);
        advice = "So it was made a measure. Overrule that with --level.";
      } else if (is_too_dear && IsKeyOfRows(i)) {
        result_.schema.add_skipped(names_[i]);
        advice = "So it is skipped, and won't be loaded. Overrule that with --level.";
      }
      result_.notes.push_back(
          std::format("In {}, values grow with the facts, and a level holds at most {}. {}",
                      names_[i], schema::kMaxLevelValues, advice));
    }
  }

  void Arrange() {
    std::vector<std::size_t> levels;
    std::vector<SampledColumn> columns;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const pb::Type type = Column(i).type();
      // One amount often follows from another, which would make them look like levels.
      const bool is_amount = IsInteger(Column(i)) && hints_[i] == Hint::kAmount;
      if (type == pb::TYPE_NUMERIC || type == pb::TYPE_DOUBLE || is_amount ||
          schema::IsTimestamp(type)) {
        measures_.insert(i);
      }
      if (i == entity_ || measures_.contains(i) ||
          std::ranges::contains(result_.schema.skipped(), names_[i])) {
        continue;
      }
      levels.push_back(i);
      columns.push_back(std::move(sample_[i]));
    }
    const auto entities = entity_ ? std::span(sample_[*entity_].codes) : std::span<std::uint32_t>();
    for (const std::vector<std::size_t>& chain : FindHierarchies(columns, entities)) {
      const auto is_number = [&](std::size_t level) {
        return IsInteger(Column(levels[level])) && SaysNoRole(hints_[levels[level]]);
      };
      if ((chain.size() == 1 || columns[chain.front()].distinct > kMostBands) &&
          std::ranges::all_of(chain, is_number)) {
        for (const std::size_t level : chain) measures_.insert(levels[level]);
        continue;
      }
      pb::DimensionSchema& dimension = *result_.schema.add_dimensions();
      for (const std::size_t level : chain) *dimension.add_levels() = Column(levels[level]);
      dimension.set_name(NameOf(dimension));
    }
  }

  // A table needs a dimension, and surveys code their answers as small integers.
  Status MakeLevelsOfNumbers() {
    std::vector<std::size_t> integers;
    std::ranges::copy_if(measures_, std::back_inserter(integers), [&](std::size_t i) {
      return SaysNoRole(hints_[i]) && IsInteger(profiles_[i].Type(Hint::kCategory));
    });
    if (integers.empty()) return MakeLevelOfTimes();
    const auto distinct = [&](std::size_t i) { return sample_[i].distinct; };
    const std::size_t most =
        std::max(kMostAnswers, distinct(std::ranges::min(integers, {}, distinct)));
    for (const std::size_t i : integers) {
      if (distinct(i) > most) continue;
      measures_.erase(i);
      hints_[i] = Hint::kCategory;
      pb::DimensionSchema& dimension = *result_.schema.add_dimensions();
      dimension.set_name(names_[i]);
      *dimension.add_levels() = Column(i);
    }
    result_.notes.emplace_back(
        "Every column is a number, so the integers with the fewest values were made levels. "
        "Overrule that with --level or --measure.");
    return {};
  }

  Status MakeLevelOfTimes() {
    const auto times = std::ranges::find_if(measures_, [&](std::size_t i) {
      return profiles_[i].has_times() && hints_[i] != Hint::kAmount;
    });
    if (times == measures_.end()) {
      return Fail(code::kInvalid, "no column looks like a level, and a table needs one",
                  "Name one with --level.");
    }
    const std::size_t i = measures_.extract(times).value();
    hints_[i] = Hint::kCode;
    pb::DimensionSchema& dimension = *result_.schema.add_dimensions();
    dimension.set_name(names_[i]);
    *dimension.add_levels() = Column(i);
    result_.notes.push_back(std::format(
        "A table needs a level, so {} was made one. Export its date too, or name another with "
        "--level.",
        names_[i]));
    return {};
  }

  void AddNotes(std::size_t i) {
    if (!profiles_[i].has_values()) {
      result_.notes.push_back(std::format("{} is always NULL, so its type is a guess.", names_[i]));
    }
    for (const std::string& remark : profiles_[i].Remarks(hints_[i])) {
      result_.notes.push_back(std::format("In {}, {}", names_[i], remark));
    }
  }

  // The word that its levels' names begin with, if it is free, and otherwise its top level's name.
  std::string NameOf(const pb::DimensionSchema& dimension) {
    const std::string& top = dimension.levels(0).name();
    const std::string word = WordsOf(top).front();
    const bool is_shared = dimension.levels_size() > 1 && word.size() > 2 &&
                           std::ranges::all_of(dimension.levels(), [&](const auto& level) {
                             return WordsOf(level.name()).front() == word;
                           });
    const bool is_free = !std::ranges::contains(names_, word) ||
                         std::ranges::contains(dimension.levels(), word, &pb::ColumnSchema::name);
    return is_shared && is_free && dimension_names_.insert(word).second ? word : top;
  }

  const Sources& sources_;
  const InferOptions& options_;
  pb::TableSchema flat_;  // Each column is a text dimension.
  std::vector<std::string> names_;
  std::vector<Hint> hints_;
  std::vector<SampledColumn> sample_;
  std::vector<ColumnProfile> profiles_;
  std::optional<std::size_t> entity_;
  std::set<std::size_t> measures_;
  std::set<std::size_t> row_ids_;  // Among those.
  std::set<std::size_t> levels_;   // That the user has named.
  std::set<std::string> dimension_names_;
  Inferred result_;
};

// Totals and sentinels show only under the columns' types. If the files don't load under those, the
// schema is still worth reviewing.
Status Rehearse(std::span<const std::filesystem::path> files, const ReadOptions& options,
                pb::TableSchema schema, Notes& notes) {
  schema::AssignIds(schema);
  const Sources sources = SC_TRY(OpenSources(files, options, &schema));
  Survey survey(schema, options);
  LabelBook labels(schema, {});
  ReadProgress unheard;
  const Status read = ReadFacts(schema, sources, {.keeps_marks = true, .survey = &survey}, labels,
                                unheard, [](const fragment::Facts&) { return Status(); });
  if (read) return Judge(schema, SC_TRY(survey.Report(notes)), notes);
  notes.Add(absl::StrReplaceAll(std::format("The files don't load as they are: {}. {}",
                                            read.error().cause, read.error().remedy),
                                {{"\n", " "}, {"\r", " "}}));
  return {};
}

}  // namespace

Result<Inferred> InferSchema(std::span<const std::filesystem::path> paths,
                             const InferOptions& options) {
  Notes notes;
  const std::vector<std::filesystem::path> files = SC_TRY(ListFiles(paths, nullptr, notes));
  const std::vector<Stamp> stamps = SC_TRY(StampsOf(files));
  const Sources sources = SC_TRY(OpenSources(files, options.read, nullptr));
  Inferred inferred = SC_TRY(
      Inference(sources, options)
          .Run(options.table.empty() ? TableNameOf(paths.front()) : FoldName(options.table)));
  for (const auto& source : sources) {
    for (const std::string& note : source->notes) notes.Add(note);
  }
  if (EstimatedRows(sources) <= kMostRehearsedRows)
    SC_TRY(Rehearse(files, options.read, inferred.schema, notes));
  SC_TRY(CheckStamps(files, stamps));
  std::ranges::move(notes.Sorted(), std::back_inserter(inferred.notes));
  return inferred;
}

}  // namespace shellcube::load
