#include "schema/purge.h"

#include <algorithm>
#include <format>

#include "schema/labels.h"

namespace shellcube::schema {
namespace {

constexpr char kMark = '\1';

}  // namespace

void Purge::Survey(const pb::DictionaryDelta& delta) {
  for (const pb::ColumnDelta& column : delta.columns()) {
    auto number = static_cast<std::int64_t>(column.first());
    for (const std::string_view label : SplitLabels(column.labels())) {
      if (label.starts_with(kMark) && is_used_(column.id(), number))
        lookalikes_.emplace(column.id(), label);
      ++number;
    }
  }
}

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
      if (is_gone(number)) {
        std::pair placeholder(column.id(), std::format("{}{}", kMark, number));
        while (lookalikes_.contains(placeholder)) placeholder.second += kMark;
        AddLabel(kept, placeholder.second);
        has_changed |= placeholder.second != label;
      } else {
        AddLabel(kept, label);
      }
      ++number;
    }
    *column.mutable_labels() = std::move(kept);
  }
  return has_changed;
}

}  // namespace shellcube::schema
