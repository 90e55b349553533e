#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>
#include <map>
#include <sstream>

#include "schema/data_dictionary.h"
#include "schema/formula.h"
#include "schema/toml_parts.h"

namespace shellcube::schema {
namespace {

// The dictionary is part of every version of the cluster's state.
constexpr std::size_t kMaxBytes = 256 << 10;

// TOML spells these as PostgreSQL does.
Result<std::string> ReadMember(const toml::node& node) {
  if (const auto* number = node.as_integer()) return std::to_string(number->get());
  if (!node.is_boolean() && !node.is_date()) return ReadText(node);
  std::ostringstream text;
  text << toml::toml_formatter(node);
  return text.str();
}

// One of the tables under [dictionary].
struct Section {
  std::vector<std::string> keys;  // A bare string stands for the first.
  Status (*check)(const Description&, const pb::TableSchema&);
};

Status CheckKnown(std::string_view kind, const std::string& name, const auto& parts) {
  std::vector<std::string> known;
  for (const auto& part : parts) known.emplace_back(part.name());
  if (std::ranges::contains(known, name)) return {};
  return Fail(code::kNotFound, std::format("there is no {} '{}'", kind, name),
              Suggest(name, known));
}

Status CheckDimension(const Description& entry, const pb::TableSchema& schema) {
  return CheckKnown("dimension", entry.name(), schema.dimensions());
}

Status CheckColumn(const Description& entry, const pb::TableSchema& schema) {
  SC_TRY(CheckKnown("column", entry.name(), Columns(schema)));
  if (entry.order().empty() || FindColumn(schema, entry.name())->role == Role::kLevel) return {};
  return Fail(code::kInvalid, std::format("'{}' is not a level", entry.name()),
              "Only a level's members can have an order.");
}

Status CheckMeasure(const Description& entry, const pb::TableSchema& schema) {
  if (entry.name().empty() || entry.name().size() > kMaxNameBytes ||
      std::ranges::any_of(entry.name(), absl::ascii_iscntrl)) {
    return Fail(code::kInvalid, "a named measure can't have that name",
                std::format("Use 1 to {} bytes of printable text.", kMaxNameBytes));
  }
  SC_TRY(ParseFormula(entry.sql(), schema));
  return {};
}

Status ReadProperty(std::string_view key, const toml::node& node, Description& entry) {
  if (key == "order") return ReadList(node, ReadMember, *entry.mutable_order());
  std::string* text = key == "sql"    ? entry.mutable_sql()
                      : key == "unit" ? entry.mutable_unit()
                                      : entry.mutable_description();
  *text = SC_TRY(ReadText(node));
  return {};
}

Status ReadEntry(const toml::node& node, const Section& section, Description& entry) {
  if (!node.is_table()) return ReadProperty(section.keys.front(), node, entry);
  for (const auto& [key, value] : *node.as_table()) {
    if (!std::ranges::contains(section.keys, key.str()))
      return FailAtKey(value, key.str(), section.keys);
    SC_TRY(ReadProperty(key.str(), value, entry));
  }
  return {};
}

Status ReadSection(const toml::node& node, const Section& section, const pb::TableSchema& schema,
                   Descriptions& entries) {
  if (!node.is_table()) {
    return FailAt(node, "expected a table", "Use a heading such as [dictionary.columns].");
  }
  std::map<toml::source_position, std::string_view> in_order;  // toml++ sorts keys.
  for (const auto& [name, value] : *node.as_table()) in_order[value.source().begin] = name.str();
  for (const auto& [position, written] : in_order) {
    const toml::node& value = node.as_table()->at(written);
    const std::string name = absl::AsciiStrToLower(written);
    if (std::ranges::contains(entries, name, &Description::name))
      return FailAt(value, std::format("'{}' is described twice", name), "Remove one.");
    Description& entry = *entries.Add();
    entry.set_name(name);
    SC_TRY(ReadEntry(value, section, entry));
    if (const Status sound = section.check(entry, schema); !sound)
      return FailAt(value, sound.error().cause, sound.error().remedy);
  }
  return {};
}

std::string PrintSection(std::string_view name, const Descriptions& entries) {
  if (entries.empty()) return "";
  std::string text = std::format("\n[dictionary.{}]\n", name);
  for (const Description& entry : entries) {
    std::vector<std::string> parts;
    if (!entry.sql().empty()) parts.push_back("sql = " + Quote(entry.sql()));
    if (!entry.description().empty())
      parts.push_back("description = " + Quote(entry.description()));
    if (!entry.unit().empty()) parts.push_back("unit = " + Quote(entry.unit()));
    if (!entry.order().empty()) parts.push_back("order = " + List(entry.order(), Quote));
    text += std::format("{} = {{ {} }}\n", Key(entry.name()), absl::StrJoin(parts, ", "));
  }
  return text;
}

}  // namespace

Result<pb::DataDictionary> ReadDataDictionary(const toml::node& node,
                                              const pb::TableSchema& schema) {
  if (!node.is_table()) return FailAt(node, "expected a table", "Use a [dictionary] heading.");
  pb::DataDictionary dictionary;
  for (const auto& [key, value] : *node.as_table()) {
    if (key == "description") {
      dictionary.set_description(SC_TRY(ReadText(value)));
    } else if (key == "dimensions") {
      SC_TRY(ReadSection(value, {{"description"}, CheckDimension}, schema,
                         *dictionary.mutable_dimensions()));
    } else if (key == "columns") {
      SC_TRY(ReadSection(value, {{"description", "unit", "order"}, CheckColumn}, schema,
                         *dictionary.mutable_columns()));
    } else if (key == "measures") {
      SC_TRY(ReadSection(value, {{"sql", "description", "unit"}, CheckMeasure}, schema,
                         *dictionary.mutable_measures()));
    } else {
      return FailAtKey(value, key.str(), {"description", "dimensions", "columns", "measures"});
    }
  }
  if (dictionary.ByteSizeLong() > kMaxBytes) {
    return Fail(code::kLimit,
                std::format("the dictionary has {} KiB of text, and the limit is {}",
                            dictionary.ByteSizeLong() >> 10, kMaxBytes >> 10),
                "Shorten the descriptions.");
  }
  return dictionary;
}

std::string PrintDataDictionary(const pb::DataDictionary& dictionary) {
  const std::string& description = dictionary.description();
  return (description.empty() ? "" : "\n[dictionary]\ndescription = " + Quote(description) + "\n") +
         PrintSection("dimensions", dictionary.dimensions()) +
         PrintSection("columns", dictionary.columns()) +
         PrintSection("measures", dictionary.measures());
}

}  // namespace shellcube::schema
