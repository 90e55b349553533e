// Which columns of an analyst's own table hold ids: see docs/guide/own-schema.md.
#pragma once

#include <string_view>

namespace shellcube::cluster {

// A column's label is the name of the fact table whose ids it holds, or one of these. No fact table
// can be named so.
inline constexpr std::string_view kNoIds = "no ids";
// Nothing is deleted by such a column. A withdrawal that finds its ids there fails.
inline constexpr std::string_view kMaybeIds = "maybe ids";
// Computed from the ids in its own row, with which it goes.
inline constexpr std::string_view kFromIds = "from ids";
// No withdrawal could find them, so the table isn't saved.
inline constexpr std::string_view kHiddenIds = "hidden ids";

inline bool IsTableLabel(std::string_view label) {
  return !label.empty() && label != kNoIds && label != kMaybeIds && label != kFromIds &&
         label != kHiddenIds;
}

// Whether it says anything that a column has this name of an entity. Any look-up table has an `id`.
inline bool IsTellingName(std::string_view name) { return name != "id"; }

}  // namespace shellcube::cluster
