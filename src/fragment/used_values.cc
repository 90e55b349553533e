#include "fragment/used_values.h"

namespace shellcube::fragment {

void UsedValues::Add(const pb::TableSchema& schema, const Facts& facts) {
  if (schema.entity().type() == pb::TYPE_TEXT) {
    auto& used = columns_[std::to_underlying(kEntityColumn)];
    used.insert(facts.entities.begin(), facts.entities.end());
  }
  for (const DimensionFacts& dimension : facts.dimensions) {
    for (std::size_t level = 0; level < dimension.levels.size(); ++level) {
      auto& used = columns_[std::to_underlying(dimension.levels[level])];
      const Column& path = dimension.paths[level];
      for (std::size_t member = 0; member < path.size(); ++member) {
        if (path.nulls[member] == 0) used.insert(path.values[member]);
      }
    }
  }
}

void UsedValues::Add(const pb::DictionaryDelta& message) {
  for (const pb::ColumnDelta& column : message.columns()) {
    columns_[column.id()].insert(column.values().begin(), column.values().end());
  }
}

pb::DictionaryDelta UsedValues::ToMessage() const {
  pb::DictionaryDelta message;
  for (const auto& [id, values] : columns_) {
    pb::ColumnDelta& column = *message.add_columns();
    column.set_id(id);
    column.mutable_values()->Assign(values.begin(), values.end());
  }
  return message;
}

bool UsedValues::Has(std::uint32_t column, std::int64_t value) const {
  const auto found = columns_.find(column);
  return found != columns_.end() && found->second.contains(value);
}

}  // namespace shellcube::fragment
