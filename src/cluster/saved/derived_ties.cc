#include "cluster/saved/derived_ties.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <charconv>

#include "cluster/saved/sections.h"

namespace shellcube::cluster {
namespace {

bool IsNamesake(const pb::SavedObject& object, const pb::Table& table) {
  const pb::Derived& derived = table.derived();
  return table.has_derived() && HasName(object, derived.schema(), derived.definition().name()) &&
         TokenInKey(object.key()) == derived.owner();
}

std::unexpected<Error> Changed(const std::string& what) {
  return Fail(code::kConflict, what + " has just been changed through another gateway",
              "Run the transaction again.");
}

// Those of a removed user or group stay as they are.
bool NeedsSavedSchema(const pb::Access& access, const pb::Derived& derived) {
  const auto is_further = [&](const auto& holder) {
    return holder.token() == derived.owner() && holder.name() != derived.schema();
  };
  return std::ranges::any_of(access.users(), is_further) ||
         std::ranges::any_of(access.groups(), is_further);
}

}  // namespace

std::optional<DerivedNeed> DerivedNeedIn(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "derived ")) return std::nullopt;
  DerivedNeed need{.name = std::string(text.substr(text.find(' ') + 1))};
  std::from_chars(text.data(), text.data() + text.size(), need.table);
  return need;
}

bool HasItsDerived(const pb::State& state, const pb::SavedObject& object) {
  return std::ranges::all_of(object.needs(), [&](const std::string& text) {
    const std::optional<DerivedNeed> need = DerivedNeedIn(text);
    if (!need) return true;
    const auto table = std::ranges::find(state.tables(), need->table, &pb::Table::id);
    return table != state.tables().end() && table->derived().definition().name() == need->name;
  });
}

bool HasDerivedNamesake(const pb::State& state, const pb::SavedObject& object) {
  return std::ranges::any_of(state.tables(),
                             [&](const pb::Table& table) { return IsNamesake(object, table); });
}

Status CheckHasPlace(const pb::State& state, const pb::SavedSection& saved,
                     const pb::Table& table) {
  const pb::Derived& derived = table.derived();
  if (std::ranges::any_of(saved.objects(),
                          [&](const auto& one) { return IsNamesake(one, table); })) {
    return Changed(table.schema().name());
  }
  const auto is_its_schema = [&](const pb::SavedObject& object) {
    return object.key().starts_with("schema ") &&
           object.definition().names().name() == derived.schema();
  };
  if (!NeedsSavedSchema(state.access(), derived) ||
      std::ranges::any_of(saved.objects(), is_its_schema))
    return {};
  return Changed("schema " + derived.schema());
}

}  // namespace shellcube::cluster
