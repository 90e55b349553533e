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
