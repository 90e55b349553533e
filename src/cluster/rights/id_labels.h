// Which columns of an analyst's own table hold ids: see docs/guide/own-schema.md.
#pragma once

#include <string_view>

namespace shellcube::cluster {

// A column's label is the name of the fact table whose ids it holds, or one of these. No fact table
// can be named so.
inline constexpr std::string_view kNoIds = "no ids";
// These three are doubts. Nothing is deleted by such a column, and a withdrawal that finds its ids
// there fails.
inline constexpr std::string_view kMaybeIds = "maybe ids";
// A fact table's name follows. The column has been given its ids, and may have other values too.
inline constexpr std::string_view kMaybeIdsOf = "maybe ids of ";
// It has values that are not the ids which its name, or its other values, would suggest.
inline constexpr std::string_view kMixedIds = "mixed ids";
// Computed from the ids in its own row, with which it goes.
inline constexpr std::string_view kFromIds = "from ids";
// No withdrawal could find them, so the table isn't saved.
inline constexpr std::string_view kHiddenIds = "hidden ids";

inline bool IsDoubt(std::string_view label) {
  return label == kMaybeIds || label.starts_with(kMaybeIdsOf) || label == kMixedIds;
}

inline bool IsTableLabel(std::string_view label) {
  return !label.empty() && label != kNoIds && !IsDoubt(label) && label != kFromIds &&
         label != kHiddenIds;
}

// The fact table whose ids the column is known to have been given, or nothing.
inline std::string_view TableIn(std::string_view label) {
  if (label.starts_with(kMaybeIdsOf)) return label.substr(kMaybeIdsOf.size());
  return IsTableLabel(label) ? label : "";
}

// Whether it says anything that a column has this name of an entity. Any look-up table has an `id`.
inline bool IsTellingName(std::string_view name) { return name != "id"; }

}  // namespace shellcube::cluster
