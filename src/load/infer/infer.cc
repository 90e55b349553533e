#include "load/infer/infer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>
#include <mutex>
#include <set>

#include "load/facts_reader.h"
#include "load/infer/column_profile.h"
#include "load/infer/hierarchies.h"
#include "load/piece_converter.h"
#include "load/piece_pool.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kSampleRows = 100'000;
// A hierarchy of plain integers with more members than this at its top is measures that agree.
constexpr std::size_t kMostBands = 100;

// What the words of a name say about an integer or text column.
constexpr std::string_view kPeople[] = {"participant", "patient", "person", "subject",
                                        "subj",        "usubj",   "eid",    "donor",
                                        "customer",    "cust",    "user",   "individual"};
constexpr std::string_view kKeys[] = {"id", "key", "no", "number", "nr"};
constexpr std::string_view kCategories[] = {
    "year",  "quarter", "month", "week",  "weekday", "day",   "hour", "code",     "type",
    "class", "group",   "band",  "stage", "grade",   "level", "flag", "category", "status"};
constexpr std::string_view kAmounts[] = {"price",  "cost",  "revenue", "profit",
                                         "amount", "total", "quantity"};

// Names run words together, as in "custkey". Two letters at the end say too little, as in "paid".
bool HasWord(std::string_view name, std::span<const std::string_view> words) {
  const std::vector<std::string> own = WordsOf(name);
  const auto matches = [](const std::string& mine, std::string_view word) {
    return word.size() > 2 ? mine.ends_with(word) : mine == word;
  };
  return std::ranges::find_first_of(own, words, matches) != own.end();
}

// Such as "subject", "patient_no" or "PatientID".
bool NamesAPerson(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  const auto is_among = [&](const std::string& word) { return std::ranges::contains(own, word); };
  return std::ranges::any_of(kPeople, [&](std::string_view view) {
    const std::string person(view);
    if (is_among(person)) return own.size() == 1 || HasWord(name, kKeys);
    return std::ranges::any_of(
        kKeys, [&](std::string_view key) { return is_among(person + std::string(key)); });
  });
}

bool NamesALevel(std::string_view name) {
  return HasWord(name, kKeys) || HasWord(name, kCategories);
}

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
    }
    SC_TRY(schema::Validate(flat_));
    schema::AssignIds(flat_);
    SC_TRY(Sample());
    SC_TRY(Profile());

    result_.schema.set_name(flat_.name());
    SC_TRY(ChooseEntity());
    for (const std::string& name : options_.measures) measures_.insert(SC_TRY(Find(name)));
    Arrange();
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
        ColumnProfile profile;
        profile.Observe(SC_TRY(piece->Read(position, true)), sources_[file]->columns[position]);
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
    pb::ColumnSchema column = profiles_[i].Type();
    column.set_name(names_[i]);
    return column;
  }

  // Of the columns named for a person, the one with the most values.
  Status ChooseEntity() {
    for (std::size_t i = 0; i < names_.size(); ++i) {
      if (NamesAPerson(names_[i]) && (IsInteger(Column(i)) || Column(i).type() == pb::TYPE_TEXT) &&
          (!entity_ || sample_[i].distinct > sample_[*entity_].distinct)) {
        entity_ = i;
      }
    }
    if (!options_.entity.empty()) entity_ = SC_TRY(Find(options_.entity));
    if (!entity_) {
      result_.notes.emplace_back(
          "No column looks like an entity. If one says whom each fact is about, pass --entity.");
      return {};
    }
    pb::ColumnSchema& entity = *result_.schema.mutable_entity() = Column(*entity_);
    if (entity.type() == pb::TYPE_INTEGER) entity.set_type(pb::TYPE_BIGINT);
    if (profiles_[*entity_].has_nulls() && !sources_.front()->is_csv) {
      result_.notes.push_back(std::format("{} has NULLs, which an entity may not.", entity.name()));
    }
    return {};
  }

  void Arrange() {
    std::vector<std::size_t> levels;
    std::vector<SampledColumn> columns;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      AddNotes(i);
      const pb::Type type = Column(i).type();
      // One amount often follows from another, which would make them look like levels.
      const bool is_amount =
          IsInteger(Column(i)) && HasWord(names_[i], kAmounts) && !NamesALevel(names_[i]);
      if (type == pb::TYPE_NUMERIC || type == pb::TYPE_DOUBLE || is_amount) measures_.insert(i);
      if (i == entity_ || measures_.contains(i)) continue;
      levels.push_back(i);
      columns.push_back(std::move(sample_[i]));
    }
    const auto entities = entity_ ? std::span(sample_[*entity_].codes) : std::span<std::uint32_t>();
    for (const std::vector<std::size_t>& chain : FindHierarchies(columns, entities)) {
      const auto is_number = [&](std::size_t level) {
        return IsInteger(Column(levels[level])) && !NamesALevel(names_[levels[level]]);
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
    for (const std::size_t i : measures_) *result_.schema.add_measures() = Column(i);
  }

  void AddNotes(std::size_t i) {
    if (!profiles_[i].has_values()) {
      result_.notes.push_back(std::format("{} is always NULL, so its type is a guess.", names_[i]));
    } else if (!profiles_[i].doubt().empty() && Column(i).type() != pb::TYPE_TEXT) {
      result_.notes.push_back(std::format("In {}, {}", names_[i], profiles_[i].doubt()));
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
  std::vector<SampledColumn> sample_;
  std::vector<ColumnProfile> profiles_;
  std::optional<std::size_t> entity_;
  std::set<std::size_t> measures_;
  std::set<std::string> dimension_names_;
  Inferred result_;
};

}  // namespace

Result<Inferred> InferSchema(std::span<const std::filesystem::path> paths,
                             const InferOptions& options) {
  const std::vector<std::filesystem::path> files = SC_TRY(ListFiles(paths));
  const Sources sources = SC_TRY(OpenSources(files, options.read, nullptr));
  return Inference(sources, options)
      .Run(options.table.empty() ? TableNameOf(paths.front()) : FoldName(options.table));
}

}  // namespace shellcube::load
