\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

-- It lists only the cuboids whose columns the caller may read.
CREATE FUNCTION list_cuboids() RETURNS TABLE (
  table_name text, id integer, levels text, aggregates text, cells bigint, bytes bigint, hits bigint)
  AS 'MODULE_PATHNAME', 'shellcube_cuboids' LANGUAGE C;

CREATE VIEW cuboids AS SELECT * FROM list_cuboids();
COMMENT ON VIEW cuboids IS 'Cuboids that were learned from queries, and their use through this gateway';
GRANT SELECT ON cuboids TO PUBLIC;

CREATE FUNCTION list_releases() RETURNS TABLE (
  release text, epoch bigint, named_at timestamptz, changed boolean, changed_at_epoch bigint,
  bytes bigint)
  AS 'MODULE_PATHNAME', 'shellcube_releases' LANGUAGE C;

CREATE VIEW releases AS SELECT * FROM list_releases();
COMMENT ON VIEW releases IS 'Named epochs, and whether a withdrawal or a drop has changed them since';
GRANT SELECT ON releases TO PUBLIC;

-- The gateway writes it, and backends read it. No analyst may, since policies name hidden members.
-- Its schema is on nobody's search path, so clients don't list it among the tables.
CREATE SCHEMA "shellcube private";
CREATE TABLE "shellcube private".role_policies (
  role name, digest bytea, policy bytea, PRIMARY KEY (role, digest));

CREATE FUNCTION masked() RETURNS boolean
  AS 'MODULE_PATHNAME', 'shellcube_masked' LANGUAGE C STABLE;
COMMENT ON FUNCTION masked IS 'Whether the group has too few participants for its aggregates to be shown';

-- The planner puts it before each aggregate that may have to be masked.
CREATE FUNCTION is_enough(participants bigint, least_shown integer) RETURNS boolean
  AS 'MODULE_PATHNAME', 'shellcube_is_enough' LANGUAGE C STABLE STRICT;

CREATE FUNCTION share(relation regclass, with_group name) RETURNS text
  AS 'MODULE_PATHNAME', 'shellcube_share' LANGUAGE C STRICT;
COMMENT ON FUNCTION share IS 'Shows a copy of a table or view in a group''s schema, on every gateway';

CREATE FUNCTION unshare(relation name, with_group name) RETURNS void
  AS 'MODULE_PATHNAME', 'shellcube_unshare' LANGUAGE C STRICT;
COMMENT ON FUNCTION unshare IS 'Removes a table or view from a group''s schema, on every gateway';

-- It owns what is shared, and has no right on anything else. No user can have such a name.
DO $$ BEGIN CREATE ROLE "shellcube keeper"; EXCEPTION WHEN duplicate_object THEN NULL; END $$;

-- Inside such a function, no statement can take back the caller's role.
CREATE FUNCTION as_keeper(statements text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog SET standard_conforming_strings = on
  AS 'BEGIN EXECUTE statements; END';
ALTER FUNCTION as_keeper OWNER TO "shellcube keeper";
REVOKE ALL ON FUNCTION as_keeper FROM PUBLIC;
