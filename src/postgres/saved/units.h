// A unit is what is saved as one object, such as a table with its indexes, triggers and row type.
#pragma once

#include "postgres/session/saved_records.h"

namespace shellcube::postgres {

// An object of the catalogs, with no column.
struct Address {
  Oid catalog = InvalidOid;
  Oid object = InvalidOid;

  auto operator<=>(const Address&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.catalog, address.object);
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator ObjectAddress() const { return {.classId = catalog, .objectId = object}; }
  [[nodiscard]] bool is_relation() const { return catalog == RelationRelationId; }
  // A relation's, or else 0.
  [[nodiscard]] char kind() const { return is_relation() ? get_rel_relkind(object) : '\0'; }
};

inline Address AddressOf(const SavedRecord& record) {
  return {.catalog = record.address.classId, .object = record.address.objectId};
}

// The address itself, if it has been dropped.
Address UnitOf(Address address);
// The unit comes first.
Vector<Address> PartsOf(Address unit);

// These give other units, each once.
Vector<Address> NeedsOf(Address unit);
// With `only_by_type`, those that use a type of the unit's.
Vector<Address> DependentsOf(Address unit, bool only_by_type = false);

// It comes and goes with its user or group.
bool IsFirstSchema(Address unit);

// Those whose rows in the catalogs this transaction has added, changed or deleted.
Vector<Address> ChangedUnits();

// Of a unit in an analyst's or a group's schema. Its texts are in the current memory context.
struct Identity {
  const char* key = nullptr;
  const char* token = nullptr;
  const char* schema = nullptr;
  const char* owner = nullptr;  // A token. Null unless the cluster has its owner.
  const char* type = nullptr;   // As pg_identify_object has it.
  const char* name = nullptr;   // As SQL has it.
};
// Nothing if it is elsewhere or shared, or has been dropped. Requires: AsExtension.
std::optional<Identity> Identify(Address unit);
// The first word of its key. `type` is as in an Identity.
const char* KindInKey(Address unit, const char* type);

// InvalidOid if it has none, or has been dropped.
Oid OwnerOf(Address unit);

// A column, an attribute or an enum's label.
struct Member {
  const char* number = nullptr;  // On this gateway: an attnum, or a label's OID.
  const char* name = nullptr;
  std::uint64_t id = 0;  // As in pb::SavedNames. It is drawn anew if the unit's record lacks it.
};
// In order. Requires: AsExtension.
Vector<Member> MembersOf(Address unit);

// It changes if a table's rows would be written differently.
const char* ShapeOf(Address unit);

// These require AsExtension. `problem` and `lacks` may be null.
void WriteRecord(const char* key, Address unit, const pb::SavedProgress& progress,
                 std::uint64_t as_of, bool is_copy, const char* problem, const char* lacks);
void DeleteRecord(const char* key);
// Its address has no object if that couldn't be made.
std::optional<SavedRecord> FindRecordByKey(const char* key);

}  // namespace shellcube::postgres
