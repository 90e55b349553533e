#include "postgres/saved/describe.h"

#include "base/random_id.h"
#include "cluster/saved/derived_ties.h"
#include "postgres/saved/definition_queries.h"
#include "postgres/saved/id_columns.h"
#include "postgres/saved/own_sql.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <commands/comment.h>
#include <commands/seclabel.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kColumns = R"sql(
  SELECT attname, format_type(atttypid, atttypmod),
    (SELECT label FROM pg_seclabel
     WHERE (objoid, classoid, objsubid, provider) = (attrelid, 'pg_class'::regclass, attnum, 'shellcube')),
    (SELECT option_value FROM pg_options_to_table(attfdwoptions) WHERE option_name = 'shellcube_id')
  FROM pg_attribute WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)sql";

constexpr const char* kNames = R"sql(
  SELECT names[1], names[2] FROM pg_identify_object($1::oid, $2::oid, 0), parse_ident(identity, false) names)sql";

constexpr const char* kFactTable = R"sql(
  SELECT relname, coalesce((SELECT option_value FROM pg_options_to_table(ftoptions)
                            WHERE option_name = 'successor'), relname)
  FROM pg_foreign_table JOIN pg_class ON oid = ftrelid
  WHERE ftrelid = $1::oid AND ftserver = (SELECT oid FROM pg_foreign_server WHERE srvname = 'shellcube')
    AND relnamespace IN ('public'::regnamespace, '"shellcube private"'::regnamespace))sql";

// The rights on one part. Each row has the GRANT, its grantor's and grantee's tokens, and the
// REVOKE that undoes it. A grant comes after the one that allowed it.
constexpr const char* kGrants = R"sql(
  WITH lists (target, columns, list, owner) AS (
    SELECT concat(CASE relkind WHEN 'S' THEN 'SEQUENCE ' END, oid::regclass), '',
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)), relowner
      FROM pg_class WHERE (tableoid, oid) = ($1::oid, $2::oid)
    UNION ALL SELECT oid::regclass::text, format(' (%I)', attname), attacl, relowner
      FROM pg_class c JOIN pg_attribute ON attrelid = oid
      WHERE (c.tableoid, oid) = ($1::oid, $2::oid) AND NOT attisdropped AND attacl IS NOT NULL
    UNION ALL SELECT 'ROUTINE ' || oid::regprocedure, '', coalesce(proacl, acldefault('f', proowner)), proowner
      FROM pg_proc WHERE (tableoid, oid) = ($1::oid, $2::oid)
    UNION ALL SELECT 'TYPE ' || oid::regtype, '', coalesce(typacl, acldefault('T', typowner)), typowner
      FROM pg_type WHERE (tableoid, oid) = ($1::oid, $2::oid)
    UNION ALL SELECT format('SCHEMA %I', nspname), '', coalesce(nspacl, acldefault('n', nspowner)), nspowner
      FROM pg_namespace WHERE (tableoid, oid) = ($1::oid, $2::oid))
  SELECT format('GRANT %s ON %s TO %s%s', string_agg(privilege_type || columns, ', ' ORDER BY privilege_type),
                target, whom, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
    CASE WHEN grantor <> owner
      THEN coalesce(substring(shobj_description(grantor, 'pg_authid'), 'Shellcube user (.*)'), '?') END,
    substring(shobj_description(grantee, 'pg_authid'), 'Shellcube (?:user|group) (.*)'),
    format('REVOKE ALL ON %s FROM %s CASCADE', target, whom)
  FROM lists, aclexplode(list) WITH ORDINALITY,
    coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') whom
  GROUP BY target, columns, owner, grantor, grantee, whom, is_grantable
  ORDER BY columns, min(ordinality))sql";

// As kGrants, for what is yet to be made in a schema.
constexpr const char* kDefaultGrants = R"sql(
  SELECT format('%s GRANT %s ON %s TO %s%s', start, string_agg(privilege_type, ', ' ORDER BY privilege_type),
                kind, whom, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
    coalesce(substring(shobj_description(defaclrole, 'pg_authid'), 'Shellcube user (.*)'), '?'),
    substring(shobj_description(grantee, 'pg_authid'), 'Shellcube (?:user|group) (.*)'),
    format('%s REVOKE ALL ON %s FROM %s', start, kind, whom)
  FROM pg_default_acl, aclexplode(defaclacl),
    format('ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s', defaclrole::regrole,
           defaclnamespace::regnamespace) start,
    concat(CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'ROUTINES'
                              ELSE 'TYPES' END) kind,
    coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') whom
  WHERE defaclnamespace = $1::oid
  GROUP BY start, kind, defaclrole, grantee, whom, is_grantable ORDER BY 1)sql";

constexpr const char* kRemarks = R"sql(
  WITH remarks (part, form, words) AS (
    SELECT objsubid, 'COMMENT', description FROM pg_description WHERE (classoid, objoid) = ($1::oid, $2::oid)
    UNION ALL SELECT objsubid, 'SECURITY LABEL FOR ' || provider, label FROM pg_seclabel
      WHERE (classoid, objoid) = ($1::oid, $2::oid) AND provider IN ('shellcube', 'shellcube_sources'))
  SELECT format('%s ON %s IS %L', form, CASE
      WHEN type LIKE '% column' THEN 'COLUMN ' || identity
      WHEN type = 'table constraint' THEN 'CONSTRAINT ' || identity
      WHEN type = 'domain constraint' THEN 'CONSTRAINT ' || replace(identity, ' on ', ' ON DOMAIN ')
      WHEN type = 'statistics object' THEN 'STATISTICS ' || identity
      ELSE type || ' ' || identity END, words)
  FROM remarks, pg_identify_object($1::oid, $2::oid, part) ORDER BY 1)sql";

// So a table's stamp changes when it gains or loses a child, or a foreign key that refers to it.
constexpr const char* kFollowers = R"sql(
  SELECT 'followers ' || md5(string_agg(one, ' ' ORDER BY one COLLATE "C")) FROM (
    SELECT concat(oid::regclass, pg_get_expr(relpartbound, oid)) FROM pg_inherits JOIN pg_class ON oid = inhrelid
      WHERE inhparent = $1::oid AND relpersistence <> 't'
    UNION ALL SELECT concat(conrelid::regclass, conname) FROM pg_constraint WHERE confrelid = $1::oid) followers (one)
  HAVING count(*) > 0)sql";

constexpr const char* kCounter = R"sql(
  SELECT format('SELECT setval(%L, %s, %L)', $1::oid::regclass, last_value, is_called)
  FROM pg_get_sequence_data($1::oid))sql";

// A row type's rights are its table's, and an array type's are its element's.
Vector<OwnRow> GrantsOn(Address unit) {
  Vector<OwnRow> all;
  for (const Address part : PartsOf(unit)) {
    if (part != unit && part.kind() != RELKIND_SEQUENCE) continue;
    std::ranges::copy(RunOwn(kGrants, {Printed(part.catalog), Printed(part.object)}),
                      std::back_inserter(all));
  }
  if (unit.catalog == NamespaceRelationId)
    std::ranges::copy(RunOwn(kDefaultGrants, {Printed(unit.object)}), std::back_inserter(all));
  return all;
}

const char* QueryFor(Address unit) {
  switch (unit.catalog) {
    case RelationRelationId:
      return kRelationDefinition;
    case ProcedureRelationId:
      return kRoutineDefinition;
    case TypeRelationId:
      return kTypeDefinition;
    case CollationRelationId:
      return kCollationDefinition;
    case NamespaceRelationId:
      return kSchemaDefinition;
    default:
      return nullptr;
  }
}

void DescribeNeeds(Address unit, pb::SavedObject& object) {
  for (const Address needed : NeedsOf(unit)) {
    if (const std::optional<Identity> other = Identify(needed)) object.add_needs(other->key);
    if (needed.kind() != RELKIND_FOREIGN_TABLE) continue;
    if (IsDerived(needed.object)) {
      object.add_needs(cluster::TextOf(
          {.table = TableIdOf(needed.object).value_or(0), .name = get_rel_name(needed.object)}));
    }
    for (const OwnRow& names : RunOwn(kFactTable, {Printed(needed.object)})) {
      pb::SavedSource& source = *object.mutable_definition()->add_sources();
      source.set_name(names[0]);
      source.set_table(names[1]);
      for (const OwnRow& row : RunOwn(kColumns, {Printed(needed.object)})) {
        pb::SavedSource::Column& column = *source.add_columns();
        column.set_name(row[0]);
        column.set_type(row[1]);
        column.set_key(row[3] != nullptr ? row[3] : "");
      }
    }
  }
  if (unit.is_relation()) {
    for (const OwnRow& row : RunOwn(kFollowers, {Printed(unit.object)})) object.add_needs(row[0]);
  }
  std::ranges::sort(*object.mutable_needs());
}

void DescribeColumns(Address table, pb::SavedObject& object) {
  for (const OwnRow& row : RunOwn(kColumns, {Printed(table.object)})) {
    pb::Shared::Column& column = *object.mutable_definition()->add_columns();
    column.set_name(row[0]);
    column.set_type(row[1]);
    if (row[2] == nullptr) continue;
    pb::IdColumn& ids = *object.mutable_ids()->add_columns();
    ids.set_name(row[0]);
    ids.add_tables(row[2]);
  }
}

// A schema has no id, so that no gateway ever has to make one again.
void DescribeNames(Address unit, pb::SavedNames& names) {
  if (unit.catalog == NamespaceRelationId) return names.set_name(get_namespace_name(unit.object));
  const std::optional<SavedRecord> record = FindSavedRecord(unit);
  const auto derived = std::ranges::find(Drafts(), unit.object, &Draft::relation);
  names.set_id(record ? record->id : derived != Drafts().end() ? derived->table : RandomId());
  const OwnRow row = RunOwn(kNames, {Printed(unit.catalog), Printed(unit.object)})[0];
  names.set_schema(row[0]);
  names.set_name(row[1]);
  for (const Member& member : MembersOf(unit)) {
    pb::SavedNames::Member& named = *names.add_members();
    named.set_id(member.id);
    named.set_name(member.name);
  }
}

void DescribeSettings(Address unit, pb::SavedObject& object) {
  for (const OwnRow& row : GrantsOn(unit)) {
    pb::SavedSetting& grant = *object.add_settings();
    grant.set_sql(row[0]);
    if (row[1] != nullptr) grant.set_actor(row[1]);
    if (row[2] != nullptr) grant.set_grantee(row[2]);
  }
  for (const Address part : PartsOf(unit)) {
    for (const OwnRow& row : RunOwn(kRemarks, {Printed(part.catalog), Printed(part.object)}))
      object.add_settings()->set_sql(row[0]);
  }
}

}  // namespace

bool CanDescribe(Address unit) {
  if (unit.catalog == TypeRelationId)
    return std::string_view("ecrd").contains(get_typtype(unit.object));
  return QueryFor(unit) != nullptr && unit.kind() != RELKIND_FOREIGN_TABLE;
}

void Describe(Address unit, const Identity& identity, pb::SavedObject& object) {
  pb::SavedDefinition& definition = *object.mutable_definition();
  definition.set_owner(identity.owner);
  for (const OwnRow& row : RunOwn(QueryFor(unit), {Printed(unit.object)})) {
    if (*row[0] == 's') definition.set_sql(row[2]);
    if (*row[0] == 'a') definition.add_additions(row[2]);
    if (*row[0] == 'f') definition.add_foreign_keys(row[2]);
  }
  definition.set_has_rows(HasRows(unit));
  if (definition.has_rows()) DescribeColumns(unit, object);
  DescribeNames(unit, *definition.mutable_names());
  DescribeNeeds(unit, object);
  DescribeSettings(unit, object);
}

void DescribeCounters(Address unit, pb::SavedObject& object) {
  for (const Address part : PartsOf(unit)) {
    if (part.kind() == RELKIND_SEQUENCE)
      object.add_counters(RunOwn(kCounter, {Printed(part.object)})[0][0]);
  }
}

bool HasRows(Address unit) {
  if (unit.kind() != RELKIND_MATVIEW) return unit.kind() == RELKIND_RELATION;
  Relation view = table_open(unit.object, AccessShareLock);
  const bool is_populated = RelationIsPopulated(view);
  table_close(view, NoLock);
  return is_populated;
}

void ClearSettings(Address unit) {
  for (const OwnRow& row : GrantsOn(unit)) Execute(row[3]);
  for (const ObjectAddress part : PartsOf(unit)) {
    DeleteComments(part.objectId, part.classId, 0);
    DeleteSecurityLabel(&part);
  }
}

}  // namespace shellcube::postgres
