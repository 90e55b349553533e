\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

-- For the gateway: see widening.h, shared_views.h and changed_columns.h in postgres/session.
DROP FUNCTION "shellcube private".widen;
CREATE FUNCTION "shellcube private".widen(facts regclass, attributes smallint[], types text[])
  RETURNS void AS 'MODULE_PATHNAME', 'shellcube_widen' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".make_view(shared bytea)
  RETURNS bytea AS 'MODULE_PATHNAME', 'shellcube_make_view' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".announce_changes()
  RETURNS void AS 'MODULE_PATHNAME', 'shellcube_announce_changes' LANGUAGE C;
REVOKE ALL ON FUNCTION "shellcube private".widen, "shellcube private".make_view,
  "shellcube private".announce_changes FROM PUBLIC;

-- Gives the row, or fails if that column has been dropped: see postgres/session/retyping.h.
CREATE FUNCTION with_field(whole_row anyelement, attribute bigint) RETURNS anyelement
  AS 'MODULE_PATHNAME', 'shellcube_with_field' LANGUAGE C STABLE STRICT;
