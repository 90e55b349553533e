// Each query takes an object's OID, and gives statements: the one that makes the object (s), and
// then its additions (a) and foreign keys (f).
#pragma once

namespace shellcube::postgres {

// A check is an addition, since it may call a function that reads the table.
inline constexpr const char* kRelationDefinition = R"sql(
  WITH c AS (
    SELECT *, oid::regclass AS name,
      coalesce((SELECT ' WITH (' || string_agg(format('%I = %L', option_name, option_value), ', ') || ')'
                FROM pg_options_to_table(reloptions)), '') AS options,
      CASE relpersistence WHEN 'u' THEN 'UNLOGGED ' ELSE '' END AS persistence
    FROM pg_class WHERE oid = $1::oid),
  counters AS NOT MATERIALIZED (
    SELECT seqrelid, seqtypid, format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s',
      seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' END) AS steps
    FROM pg_sequence),
  constraints AS (
    SELECT contype, conparentid, contype = 'n' AND convalidated AS is_inline,
      format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)) AS clause
    FROM pg_constraint WHERE conrelid = $1::oid AND contype <> 't'),
  elements (place, clause) AS (
    SELECT attnum, concat(format('%I %s', attname, format_type(atttypid, atttypmod)),
      ' COLLATE ' || nullif(attcollation, typcollation)::regcollation,
      (SELECT format(' GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid),
                     CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
       FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND attgenerated <> ''),
      (SELECT format(' GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)',
                     CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, objid::regclass, steps)
       FROM pg_depend JOIN counters ON seqrelid = objid
       WHERE attidentity <> '' AND classid = 'pg_class'::regclass AND deptype = 'i'
         AND (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)))
    FROM pg_attribute JOIN pg_type ON oid = atttypid
    WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT NULL, clause FROM constraints WHERE is_inline)
  SELECT 's', 0, CASE relkind
    WHEN 'v' THEN format('CREATE VIEW %s%s AS %s', name, options, pg_get_viewdef(oid))
    WHEN 'm' THEN format('CREATE MATERIALIZED VIEW %s%s AS %s WITH NO DATA', name, options,
                         rtrim(pg_get_viewdef(oid), ';'))
    WHEN 'S' THEN (SELECT format('CREATE SEQUENCE %s AS %s %s', name, seqtypid::regtype, steps)
                   FROM counters WHERE seqrelid = oid)
    ELSE format('CREATE %sTABLE %s (%s)%s%s%s%s', persistence, name,
      (SELECT string_agg(clause, ', ' ORDER BY place, clause) FROM elements),
      ' PARTITION BY ' || pg_get_partkeydef(oid), options,
      CASE WHEN relrowsecurity THEN format('; ALTER TABLE %s ENABLE ROW LEVEL SECURITY', name) END,
      CASE WHEN relforcerowsecurity THEN format('; ALTER TABLE %s FORCE ROW LEVEL SECURITY', name) END)
    END FROM c
  UNION ALL SELECT 'a', 1, format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', adrelid::regclass,
                                  attname, pg_get_expr(adbin, adrelid))
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adrelid = $1::oid AND attgenerated = ''
  UNION ALL SELECT CASE contype WHEN 'f' THEN 'f' ELSE 'a' END, 2, format('ALTER TABLE %s ADD %s', name, clause)
    FROM c, constraints WHERE NOT is_inline AND conparentid = 0
  UNION ALL SELECT 'a', 3, CASE relkind
      WHEN 'I' THEN regexp_replace(pg_get_indexdef(oid), ' ON ONLY ', ' ON ') ELSE pg_get_indexdef(oid) END
    FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = $1::oid AND (indisvalid OR relkind = 'I') AND NOT relispartition AND NOT EXISTS (
      SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')
  UNION ALL SELECT 'a', 3 + inhseqno, CASE WHEN relispartition
      THEN format('ALTER TABLE %s ATTACH PARTITION %s %s', inhparent::regclass, name, pg_get_expr(relpartbound, oid))
      ELSE format('ALTER TABLE %s INHERIT %s', name, inhparent::regclass) END
    FROM c, pg_inherits WHERE inhrelid = $1::oid
  UNION ALL SELECT 'a', 0, pg_get_triggerdef(oid) || CASE tgenabled WHEN 'O' THEN '' ELSE
      format('; ALTER TABLE %s %s TRIGGER %I', tgrelid::regclass,
             CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END,
             tgname) END
    FROM pg_trigger WHERE tgrelid = $1::oid AND NOT tgisinternal AND tgparentid = 0
  UNION ALL SELECT 'a', 0, pg_get_ruledef(oid) || CASE ev_enabled WHEN 'O' THEN '' ELSE
      format(' ALTER TABLE %s %s RULE %I', ev_class::regclass,
             CASE ev_enabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END,
             rulename) END
    FROM pg_rewrite WHERE ev_class = $1::oid AND rulename <> '_RETURN'
  UNION ALL SELECT 'a', 0, format('CREATE POLICY %I ON %s AS %s FOR %s TO %s%s%s', polname, polrelid::regclass,
      CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
      CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE'
        ELSE 'ALL' END,
      (SELECT string_agg(coalesce(nullif(role, 0)::regrole::text, 'PUBLIC'), ', ') FROM unnest(polroles) role),
      ' USING (' || pg_get_expr(polqual, polrelid) || ')',
      ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
    FROM pg_policy WHERE polrelid = $1::oid
  UNION ALL SELECT 'a', 0, format('ALTER TABLE %s OF %s', name, reloftype::regtype) FROM c WHERE reloftype <> 0
  UNION ALL SELECT 'a', 0, pg_get_statisticsobjdef(oid) FROM pg_statistic_ext WHERE stxrelid = $1::oid
  UNION ALL SELECT 'a', 0, format('ALTER SEQUENCE %s OWNED BY %s.%I', name, attrelid::regclass, attname)
    FROM c, pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
    WHERE relkind = 'S' AND (classid, objid, deptype) = ('pg_class'::regclass, $1::oid, 'a')
      AND refclassid = classid
  ORDER BY 2, 3)sql";

// It must not replace a namesake that the gateway has yet to take over. A parsed body that leads
// back to its own function is an addition, and until then there is one that fails.
inline constexpr const char* kRoutineDefinition = R"sql(
  WITH RECURSIVE called (oid) AS (
    SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_proc'::regclass, $1::oid, classid)
    UNION SELECT refobjid FROM called JOIN pg_depend ON (classid, objid, refclassid) = ('pg_proc'::regclass, oid, classid)),
  routine AS (
    SELECT pg_get_functiondef(oid) AS whole, CASE WHEN oid IN (TABLE called) THEN pg_get_function_sqlbody(oid) END AS body
    FROM pg_proc WHERE oid = $1::oid AND prokind <> 'a')
  SELECT 's', 0, regexp_replace(coalesce(left(whole, -length(body) - 1) || ' AS $$unfinished$$', whole),
                                '^CREATE OR REPLACE', 'CREATE') FROM routine
  UNION ALL SELECT 'a', 0, whole FROM routine WHERE body IS NOT NULL
  UNION ALL SELECT 's', 0, format('CREATE AGGREGATE %s.%I(%s) (%s)', pronamespace::regnamespace, proname,
    coalesce(nullif(pg_get_function_arguments(oid), ''), '*'),
    concat_ws(', ', 'SFUNC = ' || aggtransfn, 'STYPE = ' || aggtranstype::regtype,
      'FINALFUNC = ' || nullif(aggfinalfn::oid, 0)::regproc, CASE WHEN aggfinalextra THEN 'FINALFUNC_EXTRA' END,
      'COMBINEFUNC = ' || nullif(aggcombinefn::oid, 0)::regproc, 'INITCOND = ' || quote_literal(agginitval),
      CASE aggkind WHEN 'h' THEN 'HYPOTHETICAL' END))
  FROM pg_proc JOIN pg_aggregate ON aggfnoid = oid WHERE oid = $1::oid)sql";

inline constexpr const char* kTypeDefinition = R"sql(
  SELECT 's', 0, CASE typtype
    WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', oid::regtype,
      (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
    WHEN 'c' THEN format('CREATE TYPE %s AS (%s)', oid::regtype,
      (SELECT string_agg(concat(format('%I %s', attname, format_type(atttypid, atttypmod)),
                                ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
       FROM pg_attribute WHERE attrelid = typrelid AND NOT attisdropped))
    WHEN 'r' THEN (
      SELECT format('CREATE TYPE %s AS RANGE (%s)', t.oid::regtype, concat_ws(', ',
        'SUBTYPE = ' || rngsubtype::regtype, 'MULTIRANGE_TYPE_NAME = ' || rngmultitypid::regtype,
        format('SUBTYPE_OPCLASS = %s.%I', opcnamespace::regnamespace, opcname),
        'COLLATION = ' || nullif(rngcollation, 0)::regcollation,
        'SUBTYPE_DIFF = ' || nullif(rngsubdiff::oid, 0)::regproc))
      FROM pg_range JOIN pg_opclass o ON o.oid = rngsubopc WHERE rngtypid = t.oid)
    ELSE concat(format('CREATE DOMAIN %s AS %s', oid::regtype, format_type(typbasetype, typtypmod)),
      ' COLLATE ' || nullif(typcollation, 0)::regcollation, ' DEFAULT ' || pg_get_expr(typdefaultbin, 0),
      (SELECT string_agg(format(' CONSTRAINT %I %s', conname, pg_get_constraintdef(k.oid)), '' ORDER BY conname)
       FROM pg_constraint k WHERE contypid = t.oid AND convalidated))
    END FROM pg_type t WHERE oid = $1::oid
  UNION ALL SELECT 'a', 1, format('ALTER DOMAIN %s ADD CONSTRAINT %I %s', contypid::regtype, conname,
                                  pg_get_constraintdef(oid))
    FROM pg_constraint WHERE contypid = $1::oid AND NOT convalidated
  ORDER BY 2, 3)sql";

inline constexpr const char* kCollationDefinition = R"sql(
  SELECT 's', 0, format('CREATE COLLATION %s.%I (%s)', collnamespace::regnamespace, collname, concat_ws(', ',
    'PROVIDER = ' || CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
    'LOCALE = ' || quote_literal(colllocale), 'LC_COLLATE = ' || quote_literal(collcollate),
    'LC_CTYPE = ' || quote_literal(collctype), 'RULES = ' || quote_literal(collicurules),
    'DETERMINISTIC = ' || collisdeterministic))
  FROM pg_collation WHERE oid = $1::oid)sql";

// The gateway makes a user's first schema together with the user.
inline constexpr const char* kSchemaDefinition = R"sql(
  SELECT 's', 0, format('CREATE SCHEMA %I', nspname) FROM pg_namespace
  WHERE oid = $1::oid AND starts_with(nspname, pg_get_userbyid(nspowner) || '_'))sql";

}  // namespace shellcube::postgres
