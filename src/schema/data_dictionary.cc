#include "schema/data_dictionary.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "schema/formula.h"

namespace shellcube::schema {
namespace {

void AddLine(std::string& comment, std::string_view heading, std::string_view text) {
  if (!text.empty()) absl::StrAppend(&comment, comment.empty() ? "" : "\n", heading, text);
}

}  // namespace

const Description& DescriptionOf(const Descriptions& entries, std::string_view name) {
  const auto found = std::ranges::find(entries, name, &Description::name);
  return found == entries.end() ? Description::default_instance() : *found;
}

std::string TableComment(const pb::TableSchema& schema) {
  std::string comment = schema.data_dictionary().description();
  for (const Description& measure : schema.data_dictionary().measures()) {
    const Result<Formula> formula = ParseFormula(measure.sql(), schema);
    AddLine(comment, measure.name() + " = ", formula ? formula->sql : measure.sql());
    AddLine(comment, "  ", measure.description());
    AddLine(comment, "  Unit: ", measure.unit());
  }
  return comment;
}

std::string ColumnComment(const pb::TableSchema& schema, const ColumnRef& column) {
  const pb::DataDictionary& dictionary = schema.data_dictionary();
  const Description& entry = DescriptionOf(dictionary.columns(), column.name());
  std::string comment = entry.description();
  AddLine(comment, "Unit: ", entry.unit());
  AddLine(comment, "Order: ", absl::StrJoin(entry.order(), ", "));
  if (column.role == Role::kLevel) {
    const std::string& dimension = schema.dimensions(column.dimension).name();
    AddLine(comment, absl::StrCat("Level ", column.position + 1, " of ", dimension, ": "),
            DescriptionOf(dictionary.dimensions(), dimension).description());
  }
  return comment;
}

}  // namespace shellcube::schema
