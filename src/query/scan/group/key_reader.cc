#include "query/scan/group/key_reader.h"

#include "fragment/members.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {

KeyReader::KeyReader(const pb::Expr& expr, ValueNumbering numbering)
    : expr_(expr),
      is_of_entity_(IsOfEntity(expr)),
      numbering_(std::move(numbering)),
      level_(expr),
      formula_(expr) {}

void KeyReader::Bind(Source& source) {
  if (is_of_entity_) {
    entity_values_ = EvaluateEntities(expr_, source.entities);
    of_entity_.assign(entity_values_.size(), kUnnumbered);
  } else {
    is_of_level_ = level_.Bind(source);
  }
}

Column KeyReader::ValuesOf(std::span<const std::uint32_t> numbers) const {
  Column values;
  fragment::TakeRows(numbering_.values(), numbers, values);
  return values;
}

Result<const std::uint32_t*> KeyReader::Read(Selection& selection) {
  auto* numbers = Take<std::uint32_t>(selection.size());
  if (is_of_level_) {
    level_.Read(selection, numbering_, numbers);
  } else if (is_of_entity_) {
    Translate(of_entity_, {.low = selection.entities()}, {numbers, selection.size()},
              [this](std::uint32_t entity) { return numbering_.Number(entity_values_[entity]); });
  } else {
    SC_TRY(formula_.Read(selection, numbering_, numbers));
  }
  return numbers;
}

}  // namespace shellcube::query::scan
