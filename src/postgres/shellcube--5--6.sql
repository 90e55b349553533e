\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

DROP FUNCTION IF EXISTS "shellcube private".widen, "shellcube private".check_rows_not_stored,
  "shellcube private".pass_readers_on;

-- Stands for a column of that type and name: see postgres/session/dropped_columns.h.
CREATE FUNCTION dropped_column(of_type anyelement, name text) RETURNS anyelement
  AS 'MODULE_PATHNAME', 'shellcube_dropped_column' LANGUAGE C STABLE;

-- They skip NULLs. Over facts the planner uses any_value instead. An administrator's own stay.
CREATE FUNCTION "shellcube private".former(anyelement, anyelement) RETURNS anyelement
  AS 'SELECT $1' LANGUAGE sql IMMUTABLE STRICT;
CREATE FUNCTION "shellcube private".latter(anyelement, anyelement) RETURNS anyelement
  AS 'SELECT $2' LANGUAGE sql IMMUTABLE STRICT;
DO $$
BEGIN
  CREATE AGGREGATE public.first(anyelement) (STYPE = anyelement, SFUNC = "shellcube private".former);
  CREATE AGGREGATE public.last(anyelement) (STYPE = anyelement, SFUNC = "shellcube private".latter);
EXCEPTION WHEN duplicate_function THEN
END
$$;

-- Whether anything but a shared view is built on the relation, such as an analyst's own view.
CREATE FUNCTION has_dependents(relation regclass) RETURNS boolean STABLE
  RETURN EXISTS (
    SELECT FROM pg_type t,
      LATERAL (VALUES ('pg_class'::regclass::oid, relation::oid), (t.tableoid, t.oid),
                      (t.tableoid, t.typarray)) part (catalog, object)
      JOIN pg_depend d ON (refclassid, refobjid, deptype) = (catalog, object, 'n')
    WHERE t.typrelid = relation AND NOT EXISTS (
      SELECT FROM pg_rewrite r JOIN pg_class reader ON reader.oid = ev_class
      WHERE (r.tableoid, r.oid) = (d.classid, d.objid)
        AND pg_get_userbyid(relowner) = 'shellcube keeper'));

-- Releases 0.4.0 and 0.4.1 marked a column as dropped even while something read it, and PostgreSQL
-- takes such a field for NULL. No DDL undoes that. The gateway then moves the table aside.
UPDATE pg_attribute a SET attisdropped = false, attname = 'dropped ' || attnum,
  attfdwoptions = CASE WHEN 'shellcube_id=' = ANY (attfdwoptions) THEN '{shellcube_id=none}'
                       ELSE attfdwoptions END
FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver AND srvname = 'shellcube'
WHERE attrelid = ftrelid AND attisdropped AND atttypid <> 0 AND EXISTS (
  SELECT FROM pg_depend
  WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, a.attrelid, a.attnum));

-- This gateway's copies of what analysts have saved: see docs/internals/saved-objects.md.
CREATE FUNCTION "shellcube private".hash_of(object oid) RETURNS integer
  AS 'MODULE_PATHNAME', 'shellcube_hash_of' LANGUAGE C IMMUTABLE STRICT;
CREATE TABLE "shellcube private".saved (
  hash integer GENERATED ALWAYS AS ("shellcube private".hash_of(object)) STORED,
  catalog oid, object oid,  -- NULL if it can't be made.
  key text COLLATE "C" PRIMARY KEY, token text COLLATE "C" NOT NULL,
  stamp bigint NOT NULL, form bigint NOT NULL, as_of bigint NOT NULL, is_copy boolean NOT NULL,
  shape text, problem text, has_ids boolean NOT NULL, id bigint NOT NULL,
  was text,  -- The last key of a former, which is kept only for something local that depends on it.
  members jsonb,  -- Their ids, by their numbers here.
  -- A 1 for each of its additions and foreign keys that couldn't be made. Then, each between
  -- newlines, the keys of the parents that are without it.
  lacks text,
  settings bigint NOT NULL, generation bigint NOT NULL, place bigint NOT NULL);
CREATE INDEX saved_by_hash ON "shellcube private".saved (hash);
CREATE INDEX ON "shellcube private".saved (token);
CREATE INDEX ON "shellcube private".saved (key) WHERE problem IS NOT NULL;
CREATE INDEX ON "shellcube private".saved (id) WHERE was IS NOT NULL;
CREATE SCHEMA "shellcube former";
-- An object's columns, attributes or labels.
CREATE FUNCTION "shellcube private".members(catalog oid, object oid)
  RETURNS TABLE (number bigint, name name, place bigint) STABLE
BEGIN ATOMIC
  SELECT attnum, attname, row_number() OVER (ORDER BY attnum) FROM pg_attribute
  WHERE attnum > 0 AND NOT attisdropped AND attrelid = CASE catalog
    WHEN 'pg_class'::regclass THEN object
    WHEN 'pg_type'::regclass THEN (SELECT typrelid FROM pg_type WHERE oid = object) END
  UNION ALL SELECT oid::bigint, enumlabel, row_number() OVER (ORDER BY enumsortorder) FROM pg_enum
  WHERE (catalog, object) = ('pg_type'::regclass, enumtypid);
END;
-- A crash empties it, together with analysts' unlogged tables.
CREATE UNLOGGED TABLE "shellcube private".since_crash ();
-- It is empty, except within the transaction that makes an object on a fact table's earlier columns.
CREATE SCHEMA "shellcube sources";
GRANT USAGE ON SCHEMA "shellcube sources" TO PUBLIC;

CREATE VIEW unmade WITH (security_barrier) AS
  SELECT regexp_replace(key, ' \S+$', '') AS object, problem FROM "shellcube private".saved
  WHERE problem IS NOT NULL AND EXISTS (
    SELECT FROM pg_roles WHERE pg_has_role(oid, 'USAGE')
      AND shobj_description(oid, 'pg_authid') ~ ('^(Removed )?Shellcube (user|group) ' || token || '$'));
COMMENT ON VIEW unmade IS 'What you have saved that this gateway has been unable to make in full';
GRANT SELECT ON unmade TO PUBLIC;

-- For the gateway: see postgres/saved/making.h.
CREATE FUNCTION "shellcube private".hold_schema(token text) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_hold_schema' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".unsaved(token text) RETURNS oid[]
  AS 'MODULE_PATHNAME', 'shellcube_unsaved' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".take_over(token text, suffix text, taken text[], object oid)
  RETURNS boolean AS 'MODULE_PATHNAME', 'shellcube_take_over' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".clear_saved(request bytea) RETURNS bytea
  AS 'MODULE_PATHNAME', 'shellcube_clear_saved' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".drop_formers() RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_drop_formers' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".copy_rows(former oid, relation oid) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_copy_rows' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".run_as(actor oid, sql text, is_local boolean) RETURNS oid
  AS 'MODULE_PATHNAME', 'shellcube_run_as' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".lock_rows(relation oid) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_lock_rows' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".clear_rows(relation oid) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_clear_rows' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".change_rows(relation oid, rows bytea, is_removal boolean)
  RETURNS void AS 'MODULE_PATHNAME', 'shellcube_change_rows' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".clear_settings(catalog oid, object oid) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_clear_settings' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".note_copy(key text, catalog oid, object oid, progress bytea,
                                              as_of bigint, problem text, lacks text)
  RETURNS void AS 'MODULE_PATHNAME', 'shellcube_note_copy' LANGUAGE C STRICT;
REVOKE ALL ON FUNCTION "shellcube private".hold_schema, "shellcube private".take_over,
  "shellcube private".unsaved, "shellcube private".clear_saved, "shellcube private".drop_formers,
  "shellcube private".copy_rows, "shellcube private".run_as, "shellcube private".lock_rows,
  "shellcube private".clear_rows, "shellcube private".change_rows,
  "shellcube private".clear_settings, "shellcube private".note_copy FROM PUBLIC;

-- For the tables that analysts make from facts. Unlike those of facts, they take rows.
CREATE FUNCTION derived_wrapper() RETURNS fdw_handler
  AS 'MODULE_PATHNAME', 'shellcube_derived_wrapper' LANGUAGE C;
CREATE FOREIGN DATA WRAPPER shellcube_derived HANDLER derived_wrapper;
CREATE SERVER shellcube_derived FOREIGN DATA WRAPPER shellcube_derived;

CREATE FUNCTION list_derived_tables() RETURNS TABLE (
  schema_name text, table_name text, bytes bigint, author text, statement text, epoch bigint,
  made_at timestamptz, sources text[])
  AS 'MODULE_PATHNAME', 'shellcube_derived_tables' LANGUAGE C;

CREATE VIEW derived_tables AS SELECT * FROM list_derived_tables();
COMMENT ON VIEW derived_tables IS 'Your tables on the nodes, and what each was made from';
GRANT SELECT ON derived_tables TO PUBLIC;
