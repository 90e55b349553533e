// What ties derived tables to saved objects: they share schemas and names, and an object's text
// may name such a table. Every commit of either kind leaves these whole. No I/O.
#pragma once

#include <format>
#include <optional>
#include <string>

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// Says which table a name in an object's text meant.
struct DerivedNeed {
  std::uint32_t table = 0;
  std::string name;  // Its schema never changes.
};

// As one of pb::SavedObject::needs.
inline std::string TextOf(const DerivedNeed& need) {
  return std::format("derived {} {}", need.table, need.name);
}
// Nothing if it is a key.
std::optional<DerivedNeed> DerivedNeedIn(std::string_view text);

// Whether each derived table that it needs is there, under that name.
bool HasItsDerived(const pb::State& state, const pb::SavedObject& object);
// Whether a derived table has its name.
bool HasDerivedNamesake(const pb::State& state, const pb::SavedObject& object);

// Fails unless the derived table has a schema, and its name to itself. `saved` is its owner's.
Status CheckHasPlace(const pb::State& state, const pb::SavedSection& saved, const pb::Table& table);

}  // namespace shellcube::cluster
