\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

CREATE FUNCTION share(relation regclass, with_group name, ids jsonb) RETURNS text
  AS 'MODULE_PATHNAME', 'shellcube_share' LANGUAGE C STRICT;
COMMENT ON FUNCTION share(regclass, name, jsonb) IS
  'Shares a table, naming the fact table whose ids each column holds, as in {"id": "visits"}';
