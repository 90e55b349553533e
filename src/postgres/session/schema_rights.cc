#include "postgres/session/schema_rights.h"

#include <set>

extern "C" {
#include <access/genam.h>
#include <catalog/dependency.h>
#include <catalog/pg_depend.h>
}

namespace shellcube::postgres {
namespace {

// Each schema in which this session has looked up a name, and as which user.
std::set<std::pair<Oid, Oid>> used_schemas;

// One that has been dropped keeps nobody out.
bool MayUse(Oid schema, Oid user) {
  bool is_missing = false;
  return object_aclcheck_ext(NamespaceRelationId, schema, user, ACL_USAGE, &is_missing) ==
             ACLCHECK_OK ||
         is_missing;
}

// Only an administrator can then have named what is in it.
bool WasNeverOpened(Oid schema) {
  HeapTuple row = SearchSysCache1(NAMESPACEOID, ObjectIdGetDatum(schema));
  if (row == nullptr) return true;
  const Oid owner = reinterpret_cast<Form_pg_namespace>(GETSTRUCT(row))->nspowner;
  const bool has_no_list = heap_attisnull(row, Anum_pg_namespace_nspacl, nullptr);
  ReleaseSysCache(row);
  return has_no_list && superuser_arg(owner);
}

// The rows of pg_depend that have the object in that column and the next.
Vector<FormData_pg_depend> Dependencies(Oid index, AttrNumber column, Oid catalog, Oid object) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(catalog));
  ScanKeyInit(&keys[1], static_cast<AttrNumber>(column + 1), BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(object));
  Relation table = table_open(DependRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(table, index, true, nullptr, keys.size(), keys.data());
  Vector<FormData_pg_depend> found;
  while (HeapTuple row = systable_getnext(scan))
    found.push_back(*reinterpret_cast<Form_pg_depend>(GETSTRUCT(row)));
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  return found;
}

struct Definition {
  Oid owner;
  Oid schema;
};

// The function that an object is, or the relation of which it is a rule, a policy or another part.
// None for an operator or an aggregate, which further definitions may name.
std::optional<Definition> DefinitionOf(Oid catalog, Oid object) {
  std::optional<Definition> definition;
  if (catalog == ProcedureRelationId) {
    HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(object));
    if (row == nullptr) return definition;
    const auto& form = *reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
    if (form.prokind != PROKIND_AGGREGATE) definition = {form.proowner, form.pronamespace};
    ReleaseSysCache(row);
    return definition;
  }
  for (const auto& link :
       Dependencies(DependDependerIndexId, Anum_pg_depend_classid, catalog, object)) {
    if (link.refclassid != RelationRelationId || link.deptype == DEPENDENCY_NORMAL) continue;
    HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(link.refobjid));
    if (row == nullptr) continue;
    const auto& form = *reinterpret_cast<Form_pg_class>(GETSTRUCT(row));
    definition = {form.relowner, form.relnamespace};
    ReleaseSysCache(row);
  }
  return definition;
}

// A plan doesn't say which definition has led to a call, so all within the user's reach count.
bool IsLent(Oid function, Oid schema, Oid user) {
  bool is_lent = false;
  for (const auto& link : Dependencies(DependReferenceIndexId, Anum_pg_depend_refclassid,
                                       ProcedureRelationId, function)) {
    const std::optional<Definition> definition = DefinitionOf(link.classid, link.objid);
    if (!definition) return false;
    if (MayUse(schema, definition->owner)) {
      is_lent = true;
    } else if (MayUse(definition->schema, user)) {
      return false;
    }
  }
  return is_lent;
}

void Refuse(Oid schema) {
  aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_SCHEMA, get_namespace_name(schema));
}

}  // namespace

void NoteUseOfSchema(Oid schema) { used_schemas.emplace(schema, GetUserId()); }

void CheckSchemaOfRelation(Oid relation, Oid user) {
  const Oid schema = get_rel_namespace(relation);
  if (!MayUse(schema, user) && !WasNeverOpened(schema)) Refuse(schema);
}

void CheckSchemaOfFunction(Oid function, Oid user) {
  const Oid schema = get_func_namespace(function);
  if (MayUse(schema, user) || WasNeverOpened(schema)) return;
  if (used_schemas.contains({schema, user}) || !IsLent(function, schema, user)) Refuse(schema);
}

}  // namespace shellcube::postgres
