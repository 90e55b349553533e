#include "gateway/postgres/set_aside.h"

#include <format>

#include "gateway/postgres/shared_rows.h"
#include "gateway/set_aside_name.h"

namespace shellcube::gateway {
namespace {

// Its row type has its name too.
constexpr std::string_view kRename = R"(
  UPDATE pg_type SET typname = {1} WHERE typrelid = {0}::regclass;
  UPDATE pg_class SET relname = {1} WHERE oid = {0}::regclass;)";

// Its own rule and constraints depend on it too, and go with it.
constexpr std::string_view kIsNeeded = R"(EXISTS (
  SELECT FROM pg_type t, LATERAL (VALUES ({0}.tableoid, {0}.oid), (t.tableoid, t.oid),
                                         (t.tableoid, t.typarray)) part (catalog, object)
    JOIN pg_depend d ON (refclassid, refobjid, deptype) = (catalog, object, 'n')
  WHERE t.oid = {0}.reltype AND NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid) = (d.classid, d.objid) AND deptype IN ('i', 'a')
      AND (refclassid, refobjid) = ({0}.tableoid, {0}.oid))))";

// A fact table that is needed leaves its schema, where clients would list it. Its comment is its
// old name. A view that is needed keeps only its columns, since its text may have withdrawn ids.
constexpr std::string_view kDrops = R"(
  SELECT CASE WHEN oid IN (SELECT relation FROM pg_locks WHERE relation IS NOT NULL)
      OR was IN (SELECT 'Kept for ' || pid FROM pg_stat_activity) THEN NULL
    WHEN NOT {0} THEN format('DROP %s %s',
      CASE relkind WHEN 'f' THEN 'FOREIGN TABLE' WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END, oid::regclass)
    WHEN relkind = 'v' THEN (
      SELECT format('CREATE OR REPLACE VIEW %s AS SELECT %s FROM (SELECT) shellcube_blank WHERE false',
        c.oid::regclass, (
          SELECT string_agg(format('NULL::%s %s AS %I', format_type(atttypid, atttypmod),
            'COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0))
      FROM pg_rewrite WHERE ev_class = c.oid AND strpos(ev_action::text, 'shellcube_blank') = 0)
    WHEN pg_relation_size(oid) > 0 THEN format('TRUNCATE ONLY %s', oid::regclass)
    WHEN relnamespace = 'public'::regnamespace
      THEN format('ALTER TABLE %s SET SCHEMA %2$I; ALTER TABLE %2$I.%3$I RENAME TO %4$I',
        oid::regclass, 'shellcube private', relname,
        format('%s (dropped, %s)', CASE WHEN octet_length(was) <= 40 THEN was END, oid)) END
  FROM pg_class c, obj_description(oid, 'pg_class') was WHERE relname LIKE '{1}%' AND {2}
    AND (relkind = 'f' OR relowner = '"shellcube keeper"'::regrole)
  UNION ALL SELECT CASE WHEN oid NOT IN (SELECT relation FROM pg_locks WHERE relation IS NOT NULL)
    THEN format('DROP FOREIGN TABLE %s', oid::regclass) END
  FROM pg_foreign_table JOIN pg_class c ON oid = ftrelid WHERE {3} AND NOT {0})";

constexpr std::string_view kKeeping = R"(
  SELECT format('COMMENT ON TABLE %s IS %L;', own, 'Kept for ' || pg_backend_pid()), own::oid
  FROM to_regclass({}) own)";

constexpr std::string_view kViewsWithText = R"(
  SELECT string_agg(DISTINCT pid::text, ', ') FROM pg_class c JOIN pg_rewrite ON ev_class = c.oid
    LEFT JOIN pg_locks ON relation = c.oid
  WHERE relowner = '"shellcube keeper"'::regrole AND {}
    AND strpos(ev_action::text, 'shellcube_blank') = 0 HAVING count(*) > 0)";

constexpr std::string_view kTables = R"(
  SELECT oid::regclass FROM pg_class c
  WHERE relkind = 'r' AND relowner = '"shellcube keeper"'::regrole AND {})";

}  // namespace

std::string SettingAside(const PostgresSession& session, const std::string& relation) {
  const std::string literal = session.Literal(relation);
  return std::format(kRename, literal,
                     std::format("'{}' || {}::regclass::oid", kSetAside, literal));
}

Result<std::string> SetAsideForLater(PostgresSession& session, const std::string& table) {
  const auto keeping = SC_TRY(session.Run(std::format(kKeeping, session.Literal(table))))[0];
  SC_TRY(session.Run(keeping[0] + SettingAside(session, table)));
  return kSetAside + keeping[1];
}

std::string Renaming(const PostgresSession& session, const std::string& relation,
                     const std::string& name) {
  return std::format(kRename, session.Literal(relation), session.Literal(name));
}

std::string IsSetAside(std::string_view alias) {
  return std::format("{0}.relname = '{1}' || {0}.oid", alias, kSetAside);
}

std::string IsEarlier(std::string_view alias) {
  return std::format(
      R"({}.oid IN (SELECT ftrelid FROM pg_foreign_table, pg_options_to_table(ftoptions)
    WHERE option_name = '{}') AND {}.relnamespace = '"shellcube private"'::regnamespace)",
      alias, kSuccessor, alias);
}

std::string IsNeeded(std::string_view alias) { return std::format(kIsNeeded, alias); }

Result<bool> DropThoseSetAside(PostgresSession& session) {
  // One may have been needed only by another.
  for (bool has_done_any = false;; has_done_any = false) {
    const auto steps = SC_TRY(session.Run(
        std::format(kDrops, IsNeeded("c"), kSetAside, IsSetAside("c"), IsEarlier("c"))));
    for (const auto& step : steps)
      has_done_any |= !step[0].empty() && session.Run("SET LOCAL lock_timeout = 10;" + step[0]);
    if (!has_done_any) return !steps.empty();
  }
}

Status EmptyThoseSetAside(PostgresSession& session) {
  for (const auto& table : SC_TRY(session.Run(std::format(kTables, IsSetAside("c")))))
    SC_TRY(session.Run(DeletingRows(session, table[0])));
  const auto holders = SC_TRY(session.Run(std::format(kViewsWithText, IsSetAside("c"))));
  if (holders.empty()) return {};
  return Fail(code::kUnavailable,
              std::format("a view that is no longer shared is held by PostgreSQL's processes [{}]",
                          holders[0][0]));
}

}  // namespace shellcube::gateway
