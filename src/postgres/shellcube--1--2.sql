\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

-- It lists only the cuboids whose columns the caller may read.
CREATE FUNCTION list_cuboids() RETURNS TABLE (
  table_name text, id integer, levels text, aggregates text, cells bigint, bytes bigint, hits bigint)
  AS 'MODULE_PATHNAME', 'shellcube_cuboids' LANGUAGE C;

CREATE VIEW cuboids AS SELECT * FROM list_cuboids();
COMMENT ON VIEW cuboids IS 'Cuboids that were learned from queries, and their use through this gateway';
GRANT SELECT ON cuboids TO PUBLIC;
