#include <absl/strings/ascii.h>
#include <toml++/toml.h>

#include <algorithm>
#include <format>
#include <map>
#include <regex>

#include "schema/schema.h"
#include "schema/toml_parts.h"

namespace shellcube::schema {
namespace {

const std::map<std::string, pb::Type, std::less<>>& TypesByName() {
  static const std::map<std::string, pb::Type, std::less<>> kTypes = {
      {"text", pb::TYPE_TEXT},
      {"varchar", pb::TYPE_TEXT},
      {"integer", pb::TYPE_INTEGER},
      {"int", pb::TYPE_INTEGER},
      {"int4", pb::TYPE_INTEGER},
      {"bigint", pb::TYPE_BIGINT},
      {"int8", pb::TYPE_BIGINT},
      {"date", pb::TYPE_DATE},
      {"boolean", pb::TYPE_BOOLEAN},
      {"bool", pb::TYPE_BOOLEAN},
      {"float8", pb::TYPE_DOUBLE},
      {"double precision", pb::TYPE_DOUBLE},
      {"timestamp", pb::TYPE_TIMESTAMP},
      {"timestamp without time zone", pb::TYPE_TIMESTAMP},
      {"timestamptz", pb::TYPE_TIMESTAMPTZ},
      {"timestamp with time zone", pb::TYPE_TIMESTAMPTZ},
  };
  return kTypes;
}

Result<std::string> ReadName(const toml::node& node) {
  std::string name = absl::AsciiStrToLower(SC_TRY(ReadText(node)));
  absl::StripAsciiWhitespace(&name);
  return name;
}

// "name type". The type is found from the end, since a name may have spaces.
Result<pb::ColumnSchema> ReadColumn(const toml::node& node) {
  static const std::regex kNumeric(
      R"((.*\S)\s+(?:numeric|decimal)\s*\(\s*(\d{1,4})\s*(?:,\s*(\d{1,4})\s*)?\))");
  static const std::regex kOther(
      R"((.*?\S)\s+(double\s+precision|timestamp\s+with(?:out)?\s+time\s+zone|\S+))");
  const std::string text = SC_TRY(ReadName(node));
  // std::regex recurses on each character.
  if (text.size() > 4 * kMaxNameBytes) {
    return FailAt(node, "the column's name is too long",
                  std::format("Use at most {} bytes.", kMaxNameBytes));
  }
  pb::ColumnSchema column;
  std::smatch match;
  if (std::regex_match(text, match, kNumeric)) {
    column.set_type(pb::TYPE_NUMERIC);
    column.set_precision(std::stoul(match[2]));
    column.set_scale(match[3].matched ? std::stoul(match[3]) : 0);
  } else if (std::regex_match(text, match, kOther)) {
    std::string type = match[2];
    absl::RemoveExtraAsciiWhitespace(&type);
    const auto known = TypesByName().find(type);
    if (known == TypesByName().end()) {
      return FailAt(node, std::format("column '{}' has the unknown type '{}'", match.str(1), type),
                    "Use text, integer, bigint, date, boolean, numeric(p,s), double precision, "
                    "timestamp or timestamptz.");
    }
    column.set_type(known->second);
  } else {
    return FailAt(node, std::format("column '{}' has no type", text),
                  "Write a name and a type, such as \"region text\".");
  }
  column.set_name(match.str(1));
  return column;
}

Result<pb::TableSchema::Group> ReadGroup(const toml::node& node) {
  pb::TableSchema::Group group;
  SC_TRY(ReadList(node, ReadName, *group.mutable_dimensions()));
  return group;
}

Status ReadDimensions(const toml::node& node, pb::TableSchema& schema) {
  if (!node.is_table()) {
    return FailAt(node, "dimensions must be a table", "List them under a [dimensions] heading.");
  }
  // toml++ sorts keys, and columns keep the file's order.
  std::map<toml::source_position, pb::DimensionSchema> in_order;
  for (const auto& [name, levels] : *node.as_table()) {
    pb::DimensionSchema& dimension = in_order[levels.source().begin];
    dimension.set_name(absl::AsciiStrToLower(name.str()));
    if (name == "measures" || name == "fragment_by") {
      return FailAt(levels, std::format("'{}' is under [dimensions]", name.str()),
                    "Move it above that heading.");
    }
    SC_TRY(ReadList(levels, ReadColumn, *dimension.mutable_levels()));
  }
  for (auto& [position, dimension] : in_order) *schema.add_dimensions() = std::move(dimension);
  return {};
}

Status SetFormat(const toml::node& node, pb::ColumnSchema& column) {
  column.set_format(SC_TRY(ReadName(node)));
  const std::string& format = column.format();
  const bool is_date = IsDated(column.type());
  const bool is_number =
      !is_date && column.type() != pb::TYPE_TEXT && column.type() != pb::TYPE_BOOLEAN;
  if (is_date && (format == "dmy" || format == "mdy")) return {};
  if (is_number && (format == "point" || format == "comma")) return {};
  return FailAt(node, std::format("column '{}' can't have the format '{}'", column.name(), format),
                "Give a date or a time dmy or mdy, and a number point or comma.");
}

Status SetZone(const toml::node& node, pb::ColumnSchema& column) {
  column.set_zone(SC_TRY(ReadText(node)));
  if (column.type() == pb::TYPE_TIMESTAMPTZ || column.type() == pb::TYPE_TEXT) return {};
  return FailAt(node, std::format("column '{}' can't have a time zone", column.name()),
                "Declare it timestamptz.");
}

Result<std::string> ReadNull(const toml::node& node) {
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return std::format("{}", real->get());
  return ReadText(node);
}

// They are kept in the column's format, which has been read by now.
Status SetNulls(const toml::node& node, pb::ColumnSchema& column) {
  SC_TRY(ReadList(node, ReadNull, *column.mutable_nulls()));
  for (int at = 0; const toml::node& null : *node.as_array()) {
    std::string& text = *column.mutable_nulls(at++);
    if (null.is_floating_point() && column.format() == "comma")
      std::ranges::replace(text, '.', ',');
  }
  return {};
}

std::string QuoteIfAny(const std::string& text) { return text.empty() ? "" : Quote(text); }

// A table that says one thing about how files write each of some columns.
struct Section {
  std::string_view heading;
  Status (*set)(const toml::node&, pb::ColumnSchema&);
  std::string (*print)(const pb::ColumnSchema&);  // Empty for a column that it doesn't list.
};

constexpr Section kSections[] = {
    {"formats", SetFormat, [](const pb::ColumnSchema& of) { return QuoteIfAny(of.format()); }},
    {"zones", SetZone, [](const pb::ColumnSchema& of) { return QuoteIfAny(of.zone()); }},
    {"nulls", SetNulls,
     [](const pb::ColumnSchema& of) { return of.nulls().empty() ? "" : List(of.nulls(), Quote); }}};

Status ReadSection(const Section& section, const toml::node& node, pb::TableSchema& schema) {
  if (!node.is_table()) {
    return FailAt(node, std::format("{} must be a table", section.heading),
                  std::format("List them under a [{}] heading.", section.heading));
  }
  for (const auto& [name, value] : *node.as_table()) {
    const std::optional<ColumnRef> ref = FindColumn(schema, absl::AsciiStrToLower(name.str()));
    if (!ref) return FailAt(value, std::format("there is no column '{}'", name.str()), "");
    SC_TRY(section.set(value, const_cast<pb::ColumnSchema&>(*ref->column)));
  }
  return {};
}

Status ReadKey(std::string_view key, const toml::node& node, pb::TableSchema& schema) {
  if (key == "measures") return ReadList(node, ReadColumn, *schema.mutable_measures());
  if (key == "dimensions") return ReadDimensions(node, schema);
  if (key == "fragment_by") return ReadList(node, ReadName, *schema.mutable_fragment_by());
  if (key == "groups") return ReadList(node, ReadGroup, *schema.mutable_groups());
  if (key == "skip") return ReadList(node, ReadName, *schema.mutable_skipped());
  // These are read once the columns are.
  if (key == "dictionary" || std::ranges::contains(kSections, key, &Section::heading)) return {};
  if (key == "table") {
    schema.set_name(SC_TRY(ReadName(node)));
  } else if (key == "entity") {
    *schema.mutable_entity() = SC_TRY(ReadColumn(node));
  } else {
    return FailAtKey(node, key,
                     {"table", "entity", "measures", "dimensions", "fragment_by", "groups", "skip",
                      "formats", "zones", "nulls", "dictionary"});
  }
  return {};
}

Result<pb::TableSchema> ReadSchema(std::string_view text) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Fail(code::kInvalid,
                std::format("line {}: {}", error.source().begin.line, error.description()));
  }
  pb::TableSchema schema;
  for (const auto& [key, node] : root) SC_TRY(ReadKey(key.str(), node, schema));
  if (!root.contains("table")) {
    return Fail(code::kInvalid, "the table has no name",
                "Begin the file with a line such as: table = \"visits\"");
  }
  SC_TRY(Validate(schema));
  for (const Section& section : kSections) {
    if (const toml::node* node = root.get(section.heading))
      SC_TRY(ReadSection(section, *node, schema));
  }
  if (const toml::node* dictionary = root.get("dictionary"))
    *schema.mutable_data_dictionary() = SC_TRY(ReadDataDictionary(*dictionary, schema));
  AssignIds(schema);
  return schema;
}

std::string QuoteColumn(const pb::ColumnSchema& column) {
  if (!IsTimestamp(column.type())) return Quote(column.name() + " " + SqlTypeName(column));
  return Quote(column.name() +
               (column.type() == pb::TYPE_TIMESTAMP ? " timestamp" : " timestamptz"));
}

}  // namespace

Result<pb::TableSchema> ParseSchema(std::string_view toml, std::string_view source) {
  return ReadSchema(toml).transform_error([&](Error error) {
    error.cause = std::format("{}: {}", source, error.cause);
    return error;
  });
}

std::string PrintSchema(const pb::TableSchema& schema) {
  std::string text = std::format("table = {}\n", Quote(schema.name()));
  if (schema.has_entity()) text += std::format("entity = {}\n", QuoteColumn(schema.entity()));
  text += std::format("measures = {}\n", List(schema.measures(), QuoteColumn));
  if (!schema.fragment_by().empty()) {
    text += std::format("fragment_by = {}\n", List(schema.fragment_by(), Quote));
  }
  if (!schema.groups().empty()) {
    const auto print = [](const auto& group) { return List(group.dimensions(), Quote); };
    text += std::format("groups = {}\n", List(schema.groups(), print));
  }
  if (!schema.skipped().empty()) text += std::format("skip = {}\n", List(schema.skipped(), Quote));
  text += "\n[dimensions]\n";
  for (const pb::DimensionSchema& dimension : schema.dimensions()) {
    text += std::format("{} = {}\n", Key(dimension.name()), List(dimension.levels(), QuoteColumn));
  }
  for (const Section& section : kSections) {
    std::string lines;
    for (const ColumnRef& ref : Columns(schema)) {
      const std::string value = section.print(*ref.column);
      if (!value.empty()) lines += std::format("{} = {}\n", Key(ref.name()), value);
    }
    if (!lines.empty()) text += std::format("\n[{}]\n{}", section.heading, lines);
  }
  return text + PrintDataDictionary(schema.data_dictionary());
}

}  // namespace shellcube::schema
