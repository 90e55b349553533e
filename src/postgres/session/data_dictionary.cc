#include "postgres/session/data_dictionary.h"

#include "postgres/session/rights.h"
#include "schema/data_dictionary.h"
#include "schema/formula.h"

namespace shellcube::postgres {
namespace {

SqlValue TextOrNull(std::string_view text) { return text.empty() ? SqlValue() : TextDatum(text); }

SqlValue OrderOf(const schema::Description& entry) {
  if (entry.order().empty()) return {};
  Vector<Datum> members;
  for (const std::string& member : entry.order()) members.push_back(TextDatum(member));
  return PointerGetDatum(construct_array_builtin(members.data(), entry.order_size(), TEXTOID));
}

void ListTable(const Listing& listing, const FactTable& table) {
  const pb::TableSchema& schema = table.description().schema();
  const pb::DataDictionary& dictionary = schema.data_dictionary();
  const auto may_read = std::bind_front(MayRead, std::cref(table), RelationOf(table));
  const auto add = [&](const char* kind, const std::string& name, const schema::Description& entry,
                       std::string_view sql = {}) {
    listing.Add({TextDatum(table.name()), TextDatum(kind), TextDatum(name),
                 TextOrNull(entry.description()), TextOrNull(entry.unit()), OrderOf(entry),
                 TextOrNull(sql)});
  };
  listing.Add({TextDatum(table.name()), TextDatum("table"), TextDatum(table.name()),
               TextOrNull(dictionary.description()), SqlValue(), SqlValue(), SqlValue()});
  for (const pb::DimensionSchema& dimension : schema.dimensions()) {
    if (std::ranges::none_of(dimension.levels(), may_read, &pb::ColumnSchema::name)) continue;
    add("dimension", dimension.name(),
        schema::DescriptionOf(dictionary.dimensions(), dimension.name()));
  }
  for (const auto& column : *Own<std::vector<schema::ColumnRef>>(schema::Columns(schema))) {
    if (!may_read(column.name())) continue;
    add("column", column.name(), schema::DescriptionOf(dictionary.columns(), column.name()));
  }
  for (const schema::Description& measure : dictionary.measures()) {
    const auto& formula = OwnOrRaise([&] { return schema::ParseFormula(measure.sql(), schema); });
    if (!std::ranges::all_of(formula.columns, may_read)) continue;
    add("named measure", measure.name(), measure, formula.sql);
  }
}

}  // namespace

void ListDataDictionary(const Listing& listing) {
  for (const FactTable* table : VisibleTables()) ListTable(listing, *table);
}

}  // namespace shellcube::postgres
