#include "postgres/saved/units.h"

#include "base/random_id.h"
#include "postgres/saved/own_sql.h"
#include "postgres/saved/table_rows.h"
#include "postgres/session/holders.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <access/genam.h>
#include <access/relation.h>
#include <catalog/dependency.h>
#include <catalog/pg_attrdef.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_default_acl.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_description.h>
#include <catalog/pg_enum.h>
#include <catalog/pg_index.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_policy.h>
#include <catalog/pg_rewrite.h>
#include <catalog/pg_seclabel.h>
#include <catalog/pg_sequence.h>
#include <catalog/pg_statistic_ext.h>
#include <catalog/pg_trigger.h>
}

namespace shellcube::postgres {
namespace {

using Dependency = FormData_pg_depend;

Address Dependent(const Dependency& row) { return {.catalog = row.classid, .object = row.objid}; }
Address Needed(const Dependency& row) {
  return {.catalog = row.refclassid, .object = row.refobjid};
}

Vector<Dependency> Dependencies(Address address, bool on_it) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), on_it ? Anum_pg_depend_refclassid : Anum_pg_depend_classid,
              BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(address.catalog));
  ScanKeyInit(&keys[1], on_it ? Anum_pg_depend_refobjid : Anum_pg_depend_objid,
              BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(address.object));
  Vector<Dependency> rows;
  Relation all = table_open(DependRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(all, on_it ? DependReferenceIndexId : DependDependerIndexId,
                                        true, nullptr, 2, keys.data());
  while (HeapTuple row = systable_getnext(scan))
    std::memcpy(&rows.emplace_back(), GETSTRUCT(row), offsetof(Dependency, deptype) + 1);
  systable_endscan(scan);
  table_close(all, AccessShareLock);
  return rows;
}

// A partition and a serial column's sequence go with their tables too, but have their own rows.
bool MakesPart(const Dependency& row) {
  if (Dependent(row) == Needed(row)) return false;
  if (row.deptype != DEPENDENCY_AUTO) return row.deptype == DEPENDENCY_INTERNAL;
  const char kind = Dependent(row).kind();
  return kind == '\0' || kind == RELKIND_INDEX || kind == RELKIND_PARTITIONED_INDEX;
}

void Add(Vector<Address>& all, Address address) {
  if (!std::ranges::contains(all, address)) all.push_back(address);
}

// Whose object each row of a catalog describes.
struct Described {
  Oid catalog;
  AttrNumber object;
  Oid of_catalog = InvalidOid;
  AttrNumber catalog_column = 0;  // Without `of_catalog`.
};
constexpr auto kDescribed = std::to_array<Described>({
    {RelationRelationId, Anum_pg_class_oid, RelationRelationId},
    {AttributeRelationId, Anum_pg_attribute_attrelid, RelationRelationId},
    {IndexRelationId, Anum_pg_index_indrelid, RelationRelationId},
    {ConstraintRelationId, Anum_pg_constraint_conrelid, RelationRelationId},
    {ConstraintRelationId, Anum_pg_constraint_contypid, TypeRelationId},
    {AttrDefaultRelationId, Anum_pg_attrdef_adrelid, RelationRelationId},
    {TriggerRelationId, Anum_pg_trigger_tgrelid, RelationRelationId},
    {RewriteRelationId, Anum_pg_rewrite_ev_class, RelationRelationId},
    {PolicyRelationId, Anum_pg_policy_polrelid, RelationRelationId},
    {InheritsRelationId, Anum_pg_inherits_inhrelid, RelationRelationId},
    {InheritsRelationId, Anum_pg_inherits_inhparent, RelationRelationId},
    {SequenceRelationId, Anum_pg_sequence_seqrelid, RelationRelationId},
    {StatisticExtRelationId, Anum_pg_statistic_ext_stxrelid, RelationRelationId},
    {ProcedureRelationId, Anum_pg_proc_oid, ProcedureRelationId},
    {TypeRelationId, Anum_pg_type_oid, TypeRelationId},
    {EnumRelationId, Anum_pg_enum_enumtypid, TypeRelationId},
    {CollationRelationId, Anum_pg_collation_oid, CollationRelationId},
    {NamespaceRelationId, Anum_pg_namespace_oid, NamespaceRelationId},
    {DefaultAclRelationId, Anum_pg_default_acl_defaclnamespace, NamespaceRelationId},
    {DescriptionRelationId, Anum_pg_description_objoid, InvalidOid, Anum_pg_description_classoid},
    {SecLabelRelationId, Anum_pg_seclabel_objoid, InvalidOid, Anum_pg_seclabel_classoid},
    {DependRelationId, Anum_pg_depend_objid, InvalidOid, Anum_pg_depend_classid},
});

constexpr const char* kIdentity = R"sql(
  SELECT type, identity, CASE type WHEN 'schema' THEN $2::oid ELSE to_regnamespace(schema)::oid END
  FROM pg_identify_object($1::oid, $2::oid, 0) WHERE identity IS NOT NULL)sql";

constexpr const char* kWriteRecord = R"(
  INSERT INTO "shellcube private".saved (key, token, catalog, object, stamp, form, as_of, is_copy,
    shape, problem, lacks, settings, generation, place, has_ids, id, members)
  VALUES ($1, $2, nullif($3::oid, 0), nullif($4::oid, 0), $5::int8, $6::int8, $7::int8, $8::bool,
    $9, $10, $11, $12::int8, $13::int8, $14::int8, $15::bool, $16::int8,
    (SELECT jsonb_object_agg(number, (string_to_array($17, ' '))[place])
     FROM "shellcube private".members($3::oid, $4::oid))))";

constexpr const char* kRecordByKey = R"(
  SELECT coalesce(catalog, 0), coalesce(object, 0), token, stamp, form, problem
  FROM "shellcube private".saved WHERE key = $1)";

constexpr const char* kMembers = R"(
  SELECT number, name, coalesce(members ->> number::text, CASE WHEN id IS NULL THEN number::text END)
  FROM "shellcube private".members($1::oid, $2::oid) m LEFT JOIN "shellcube private".saved
    ON (hash, catalog, object) = ("shellcube private".hash_of($2::oid), $1::oid, $2::oid)
  ORDER BY m.place)";

}  // namespace

Address UnitOf(Address address) {
  check_stack_depth();
  for (const Dependency& row : Dependencies(address, /*on_it=*/false)) {
    if (MakesPart(row)) return UnitOf(Needed(row));
  }
  return address;
}

Vector<Address> PartsOf(Address unit) {
  Vector<Address> parts{unit};
  for (std::size_t next = 0; next < parts.size(); ++next) {
    for (const Dependency& row : Dependencies(parts[next], /*on_it=*/true)) {
      if (MakesPart(row)) Add(parts, Dependent(row));
    }
  }
  return parts;
}

Vector<Address> NeedsOf(Address unit) {
  Vector<Address> needed;
  for (const Address part : PartsOf(unit)) {
    for (const Dependency& row : Dependencies(part, /*on_it=*/false))
      Add(needed, UnitOf(Needed(row)));
  }
  std::erase(needed, unit);
  return needed;
}

Vector<Address> DependentsOf(Address unit, bool only_by_type) {
  Vector<Address> dependents;
  for (const Address part : PartsOf(unit)) {
    if (only_by_type && part.catalog != TypeRelationId) continue;
    for (const Dependency& row : Dependencies(part, /*on_it=*/true))
      Add(dependents, UnitOf(Dependent(row)));
  }
  std::erase(dependents, unit);
  return dependents;
}

bool IsFirstSchema(Address unit) {
  return unit.catalog == NamespaceRelationId &&
         OidIsValid(get_role_oid(get_namespace_name(unit.object), /*missing_ok=*/true));
}

Vector<Address> ChangedUnits() {
  Vector<Address> changed;
  for (const Described& described : kDescribed) {
    Relation catalog = table_open(described.catalog, AccessShareLock);
    ForEachOwnChange(catalog, [&](TupleTableSlot* row, bool /*is_removal*/) {
      bool is_null = false;
      const auto oid_in = [&](AttrNumber column) {
        return DatumGetObjectId(slot_getattr(row, column, &is_null));
      };
      const Oid object = oid_in(described.object);
      if (object < FirstNormalObjectId) return;
      changed.push_back({.catalog = OidIsValid(described.of_catalog)
                                        ? described.of_catalog
                                        : oid_in(described.catalog_column),
                         .object = object});
    });
    table_close(catalog, AccessShareLock);
  }
  const auto keep_distinct = [&] {
    std::ranges::sort(changed, {}, [](Address one) { return std::pair(one.object, one.catalog); });
    changed.erase(std::ranges::unique(changed).begin(), changed.end());
  };
  keep_distinct();
  std::ranges::transform(changed, changed.begin(), UnitOf);
  keep_distinct();
  return changed;
}

std::optional<Identity> Identify(Address unit) {
  if (unit.is_relation() &&
      (unit.kind() == '\0' || get_rel_persistence(unit.object) == RELPERSISTENCE_TEMP))
    return std::nullopt;
  const Vector<OwnRow> rows = RunOwn(kIdentity, {Printed(unit.catalog), Printed(unit.object)});
  if (rows.empty() || rows[0][2] == nullptr) return std::nullopt;
  const OwnRow& row = rows.front();
  const std::optional<Holder> holder = HolderOfSchema(atooid(row[2]));
  // In a removed user's schema, only what the cluster had before counts.
  const auto was_in_cluster = [&] {
    const std::optional<SavedRecord> record = FindSavedRecord(unit);
    return record ? strcmp(record->token, holder->token) == 0
                  : unit.is_relation() && IsDerived(unit.object);
  };
  if (!holder || (holder->is_removed && !was_in_cluster()) ||
      OwnerOf(unit) == get_role_oid("shellcube keeper", /*missing_ok=*/true))
    return std::nullopt;
  return Identity{.key = psprintf("%s %s %s", KindInKey(unit, row[0]), row[1], holder->token),
                  .token = holder->token,
                  .schema = get_namespace_name(atooid(row[2])),
                  .owner = HolderFor(OwnerOf(unit)).value_or(Holder()).token,
                  .type = row[0],
                  .name = row[1]};
}

const char* KindInKey(Address unit, const char* type) {
  return unit.is_relation() ? "relation" : unit.catalog == ProcedureRelationId ? "routine" : type;
}

Oid OwnerOf(Address unit) {
  if (!is_objectclass_supported(unit.catalog)) return InvalidOid;
  const AttrNumber column = get_object_attnum_owner(unit.catalog);
  Relation catalog = table_open(unit.catalog, AccessShareLock);
  HeapTuple row =
      get_catalog_object_by_oid(catalog, get_object_attnum_oid(unit.catalog), unit.object);
  bool is_null = false;
  const Oid owner =
      row != nullptr && column != InvalidAttrNumber
          ? DatumGetObjectId(heap_getattr(row, column, RelationGetDescr(catalog), &is_null))
          : InvalidOid;
  table_close(catalog, AccessShareLock);
  return owner;
}

Vector<Member> MembersOf(Address unit) {
  Vector<Member> members;
  for (const OwnRow& row : RunOwn(kMembers, {Printed(unit.catalog), Printed(unit.object)})) {
    const bool is_known = row[2] != nullptr && *row[2] != '\0';
    members.push_back(
        {.number = row[0],
         .name = row[1],
         .id = is_known ? static_cast<std::uint64_t>(pg_strtoint64(row[2])) : RandomId()});
  }
  return members;
}

const char* ShapeOf(Address unit) {
  if (unit.kind() == '\0') return "";
  StringInfo shape = makeStringInfo();
  Relation relation = relation_open(unit.object, AccessShareLock);
  for (int at = 0; at < RelationGetNumberOfAttributes(relation); ++at) {
    const FormData_pg_attribute& column = *TupleDescAttr(RelationGetDescr(relation), at);
    appendStringInfo(shape, "%u %d,", column.atttypid, column.atttypmod);
  }
  relation_close(relation, NoLock);
  return Signed(Checksum(shape->data));
}

void WriteRecord(const char* key, Address unit, const pb::SavedProgress& progress,
                 std::uint64_t as_of, bool is_copy, const char* problem, const char* lacks) {
  DeleteRecord(key);
  StringInfo members = makeStringInfo();
  for (const std::uint64_t id : progress.members()) appendStringInfo(members, "%s ", Signed(id));
  RunOwn(kWriteRecord,
         {key, strrchr(key, ' ') + 1, Printed(unit.catalog), Printed(unit.object),
          Signed(progress.stamp()), Signed(progress.form()), Signed(as_of), is_copy ? "t" : "f",
          ShapeOf(unit), problem, lacks, Signed(progress.settings()), Signed(progress.generation()),
          Signed(progress.place()), progress.has_ids() ? "t" : "f", Signed(progress.id()),
          members->data});
}

void DeleteRecord(const char* key) {
  RunOwn(R"(DELETE FROM "shellcube private".saved WHERE key = $1)", {key});
}

std::optional<SavedRecord> FindRecordByKey(const char* key) {
  const Vector<OwnRow> rows = RunOwn(kRecordByKey, {key});
  if (rows.empty()) return std::nullopt;
  const OwnRow& row = rows.front();
  return SavedRecord{.address = {.classId = atooid(row[0]), .objectId = atooid(row[1])},
                     .key = key,
                     .token = row[2],
                     .stamp = static_cast<std::uint64_t>(pg_strtoint64(row[3])),
                     .form = static_cast<std::uint64_t>(pg_strtoint64(row[4])),
                     .has_problem = row[5] != nullptr};
}

}  // namespace shellcube::postgres
