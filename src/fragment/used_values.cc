#include "fragment/used_values.h"

#include <bit>

#include "fragment/run.h"

namespace shellcube::fragment {

void UsedValues::Add(const pb::TableSchema& schema, const Facts& facts) {
  if (schema.entity().type() == pb::TYPE_TEXT) {
    auto& used = columns_[std::to_underlying(kEntityColumn)];
    for (const std::int64_t entity : facts.entities) used.Set(entity);
  }
  for (const DimensionFacts& dimension : facts.dimensions) {
    for (std::size_t level = 0; level < dimension.levels.size(); ++level) {
      columns_[std::to_underlying(dimension.levels[level])].Set(dimension.paths[level]);
    }
  }
}

Status UsedValues::Add(const pb::TableSchema& schema, const Run& run) {
  if (schema.entity().type() == pb::TYPE_TEXT) {
    columns_[std::to_underlying(kEntityColumn)].Set(SC_TRY(run.Unpack(run.directory().entities())));
  }
  for (const pb::RunDimension& dimension : run.directory().dimensions()) {
    for (const pb::RunLevel& level : dimension.levels()) {
      columns_[level.column()].Set(SC_TRY(run.Unpack(level.labels())));
    }
  }
  return {};
}

void UsedValues::Bits::Set(const Column& values) {
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (values.nulls[row] == 0) Set(values.values[row]);
  }
}

void UsedValues::Add(const pb::DictionaryDelta& message) {
  for (const pb::ColumnDelta& column : message.columns()) {
    Bits& used = columns_[column.id()];
    for (const std::int64_t value : column.values()) used.Set(value);
  }
}

pb::DictionaryDelta UsedValues::ToMessage() const {
  pb::DictionaryDelta message;
  for (const auto& [id, used] : columns_) {
    pb::ColumnDelta& column = *message.add_columns();
    column.set_id(id);
    for (auto [high, word] : used.words) {
      for (; word != 0; word &= word - 1) column.add_values((high << 6) | std::countr_zero(word));
    }
  }
  return message;
}

bool UsedValues::Has(std::uint32_t column, std::int64_t value) const {
  const auto found = columns_.find(column);
  if (found == columns_.end()) return false;
  const auto word = found->second.words.find(value >> 6);
  return word != found->second.words.end() && ((word->second >> (value & 63)) & 1) != 0;
}

}  // namespace shellcube::fragment
