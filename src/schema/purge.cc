#include "schema/purge.h"

#include <algorithm>

#include "schema/labels.h"

namespace shellcube::schema {

bool Purge::Apply(pb::DictionaryDelta& delta) const {
  bool has_changed = false;
  for (pb::ColumnDelta& column : *delta.mutable_columns()) {
    const auto is_gone = [&](std::int64_t value) { return !is_used_(column.id(), value); };
    const auto gone = std::ranges::remove_if(*column.mutable_values(), is_gone);
    has_changed |= !gone.empty();
    column.mutable_values()->erase(gone.begin(), gone.end());

    pb::Labels kept;
    auto number = static_cast<std::int64_t>(column.first());
    for (const std::string_view label : SplitLabels(column.labels())) {
      const std::string_view now = is_gone(number++) ? kGoneLabel : label;
      AddLabel(kept, now);
      has_changed |= now != label;
    }
    *column.mutable_labels() = std::move(kept);
  }
  return has_changed;
}

}  // namespace shellcube::schema
