\echo Use "CREATE EXTENSION shellcube" to load this file. \quit

CREATE FUNCTION wrapper() RETURNS fdw_handler
  AS 'MODULE_PATHNAME', 'shellcube_wrapper' LANGUAGE C;
CREATE FOREIGN DATA WRAPPER shellcube HANDLER wrapper;
CREATE SERVER shellcube FOREIGN DATA WRAPPER shellcube;

-- Stands for a request while a query is planned. It is never called.
CREATE FUNCTION scan(internal) RETURNS SETOF record
  AS 'MODULE_PATHNAME', 'shellcube_scan' LANGUAGE C STABLE;

CREATE FUNCTION epoch() RETURNS bigint
  AS 'MODULE_PATHNAME', 'shellcube_epoch' LANGUAGE C STABLE;
COMMENT ON FUNCTION epoch IS 'The epoch that this statement reads';

-- These list only the tables and columns that the caller may read.
CREATE FUNCTION list_tables() RETURNS TABLE (table_name text, facts bigint)
  AS 'MODULE_PATHNAME', 'shellcube_tables' LANGUAGE C STABLE;
CREATE FUNCTION list_columns() RETURNS TABLE (
  table_name text, column_name text, data_type text, role text,
  dimension text, depth integer, fragments_facts boolean)
  AS 'MODULE_PATHNAME', 'shellcube_columns' LANGUAGE C STABLE;
CREATE FUNCTION list_groups() RETURNS TABLE (table_name text, number integer, dimension text)
  AS 'MODULE_PATHNAME', 'shellcube_groups' LANGUAGE C STABLE;
CREATE FUNCTION list_batches() RETURNS TABLE (
  table_name text, batch text, epoch bigint, facts bigint,
  committed_at timestamptz, retracted boolean)
  AS 'MODULE_PATHNAME', 'shellcube_batches' LANGUAGE C;
CREATE FUNCTION list_nodes() RETURNS TABLE (
  node text, address text, state text, shards integer, bytes bigint, requests_in_flight integer)
  AS 'MODULE_PATHNAME', 'shellcube_nodes' LANGUAGE C;
CREATE FUNCTION list_queries() RETURNS TABLE (
  pid integer, table_name text, epoch bigint, stage text, elapsed_ms double precision)
  AS 'MODULE_PATHNAME', 'shellcube_queries' LANGUAGE C;

CREATE VIEW tables AS SELECT * FROM list_tables();
COMMENT ON VIEW tables IS 'Fact tables';

CREATE VIEW columns AS SELECT table_name, column_name, data_type, role FROM list_columns();
COMMENT ON VIEW columns IS 'The entity, levels and measures of each table';

CREATE VIEW levels AS
  SELECT table_name, dimension, depth, column_name AS level, data_type
  FROM list_columns() WHERE role = 'level';
COMMENT ON VIEW levels IS 'The levels of each dimension. Depth 1 is the coarsest';

CREATE VIEW dimensions AS
  SELECT table_name, dimension, array_agg(column_name ORDER BY depth) AS levels, fragments_facts
  FROM list_columns() WHERE role = 'level' GROUP BY table_name, dimension, fragments_facts;
COMMENT ON VIEW dimensions IS 'Dimensions, and whether the facts are fragmented by them';

CREATE VIEW groups AS
  SELECT table_name, number, array_agg(dimension ORDER BY dimension) AS dimensions
  FROM list_groups() JOIN dimensions USING (table_name, dimension) GROUP BY table_name, number;
COMMENT ON VIEW groups IS 'The dimensions that share each mini-cube';

-- It reads the facts as the caller, so grants hold, and a member leaves with its last fact.
CREATE FUNCTION list_members(of_table text, of_dimension text, of_level text)
  RETURNS TABLE (member text, path text[], facts bigint)
  LANGUAGE plpgsql STABLE AS $$
DECLARE
  ancestors text[];
BEGIN
  SELECT levels[:array_position(levels, of_level)] INTO ancestors
  FROM shellcube.dimensions WHERE table_name = of_table AND dimension = of_dimension;
  RETURN QUERY EXECUTE format(
    'SELECT v.%I::text, ARRAY[%s], count(*) FROM public.%I v GROUP BY %s', of_level,
    (SELECT string_agg(format('v.%I::text', name), ', ') FROM unnest(ancestors) name), of_table,
    (SELECT string_agg(format('v.%I', name), ', ') FROM unnest(ancestors) name));
END
$$;

CREATE VIEW members AS
  SELECT table_name, dimension, level, member, path, facts
  FROM levels, list_members(table_name, dimension, level);
COMMENT ON VIEW members IS 'The members of each level that have facts, with their ancestors';

CREATE VIEW batches AS SELECT * FROM list_batches();
COMMENT ON VIEW batches IS 'Committed batches';

CREATE VIEW nodes AS SELECT * FROM list_nodes();
COMMENT ON VIEW nodes IS 'Nodes, as this gateway sees them';

-- pg_stat_activity hides the text of other users' statements.
CREATE VIEW queries AS
  SELECT pid, usename AS user_name, table_name, epoch, stage, elapsed_ms, query
  FROM list_queries() LEFT JOIN pg_catalog.pg_stat_activity USING (pid);
COMMENT ON VIEW queries IS 'Requests that this gateway is running';

GRANT USAGE ON SCHEMA shellcube TO PUBLIC;
GRANT SELECT ON tables, columns, levels, dimensions, groups, members, batches, nodes, queries
  TO PUBLIC;
