\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

-- The planner puts these aggregates of doubles in place of PostgreSQL's, which round at every row.
CREATE FUNCTION "shellcube private".add_double(internal, float8) RETURNS internal
  AS 'MODULE_PATHNAME', 'shellcube_add_double' LANGUAGE C IMMUTABLE;
CREATE FUNCTION "shellcube private".add_moments(internal, float8) RETURNS internal
  AS 'MODULE_PATHNAME', 'shellcube_add_moments' LANGUAGE C IMMUTABLE;
CREATE FUNCTION "shellcube private".add_moments(internal, float8, float8) RETURNS internal
  AS 'MODULE_PATHNAME', 'shellcube_add_moments' LANGUAGE C IMMUTABLE;

DO $$
DECLARE
  kind record;
BEGIN
  FOR kind IN
    SELECT unnest(names) AS name, arguments, step FROM (VALUES
      ('{sum, avg}'::text[], 'float8', 'add_double'),
      ('{variance, var_samp, var_pop, stddev, stddev_samp, stddev_pop}', 'float8', 'add_moments'),
      ('{corr, covar_samp, covar_pop, regr_slope, regr_intercept, regr_r2}', 'float8, float8',
       'add_moments')) kinds (names, arguments, step)
  LOOP
    -- A final function goes by its own name, which is its aggregate's.
    EXECUTE format(
      'CREATE FUNCTION "shellcube private".%1$I(internal) RETURNS float8
         AS ''MODULE_PATHNAME'', ''shellcube_finish_doubles'' LANGUAGE C IMMUTABLE STRICT;
       CREATE AGGREGATE "shellcube private".%1$I(%2$s) (STYPE = internal, SSPACE = 512,
         SFUNC = "shellcube private".%3$I, FINALFUNC = "shellcube private".%1$I)',
      kind.name, kind.arguments, kind.step);
  END LOOP;
END
$$;

-- A bytea is a sum of doubles that isn't rounded yet, such as one group's.
CREATE FUNCTION "shellcube private".unrounded(float8) RETURNS bytea
  AS 'MODULE_PATHNAME', 'shellcube_unrounded' LANGUAGE C IMMUTABLE STRICT;
CREATE FUNCTION "shellcube private".times(bytea, bigint) RETURNS bytea
  AS 'MODULE_PATHNAME', 'shellcube_times' LANGUAGE C IMMUTABLE STRICT;
CREATE FUNCTION "shellcube private".add_unrounded(internal, bytea) RETURNS internal
  AS 'MODULE_PATHNAME', 'shellcube_add_unrounded' LANGUAGE C IMMUTABLE;
CREATE AGGREGATE "shellcube private".sum(bytea) (STYPE = internal, SSPACE = 512,
  SFUNC = "shellcube private".add_unrounded, FINALFUNC = "shellcube private".sum);

-- For the gateway: see postgres/session/wipe.h.
CREATE FUNCTION wipe_deleted(up_to xid) RETURNS xid
  AS 'MODULE_PATHNAME', 'shellcube_wipe_deleted' LANGUAGE C STRICT;
REVOKE ALL ON FUNCTION wipe_deleted FROM PUBLIC;

-- Says why an LDAP rule of pg_hba.conf could admit nobody, or gives NULL. It takes the rule's options.
CREATE FUNCTION "shellcube private".try_directory(
  scheme text, servers text, port integer, starts_tls boolean, base text, bind_as text, password text)
  RETURNS text AS 'MODULE_PATHNAME', 'shellcube_try_directory' LANGUAGE C STRICT;
REVOKE ALL ON FUNCTION "shellcube private".try_directory FROM PUBLIC;
