\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

-- For the gateway: see shared_views.h and changed_columns.h in postgres/session.
CREATE FUNCTION "shellcube private".make_view(shared bytea)
  RETURNS bytea AS 'MODULE_PATHNAME', 'shellcube_make_view' LANGUAGE C STRICT;
CREATE FUNCTION "shellcube private".announce_changes()
  RETURNS void AS 'MODULE_PATHNAME', 'shellcube_announce_changes' LANGUAGE C;
REVOKE ALL ON FUNCTION "shellcube private".make_view, "shellcube private".announce_changes
  FROM PUBLIC;

-- Release 0.4.1 stored a call of it in each view or function that read a dropped field.
CREATE FUNCTION with_field(whole_row anyelement, attribute bigint) RETURNS anyelement
  AS 'MODULE_PATHNAME', 'shellcube_with_field' LANGUAGE C STABLE STRICT;

-- The planner tests each row of pg_description by it.
CREATE FUNCTION may_see_comment(classoid oid, objoid oid, objsubid integer) RETURNS boolean
  AS 'MODULE_PATHNAME', 'shellcube_may_see_comment' LANGUAGE C STABLE STRICT;

CREATE FUNCTION min_participants() RETURNS integer
  AS 'MODULE_PATHNAME', 'shellcube_min_participants' LANGUAGE C STABLE;
COMMENT ON FUNCTION min_participants IS 'The fewest of whom you are shown an aggregate, or 0';

-- The planner puts it before an aggregate that overlaps others: see postgres/pure/combinations.h.
CREATE FUNCTION is_apart(sets bigint[], parts bigint[], membership text, least_shown bigint,
                         may_show_none boolean) RETURNS boolean
  AS 'MODULE_PATHNAME', 'shellcube_is_apart' LANGUAGE C IMMUTABLE STRICT;

-- Under a limit on small counts, one level's counts would give away another's masked ones.
CREATE OR REPLACE VIEW members AS
  SELECT table_name, dimension, level, member, path,
    CASE (SELECT min_participants()) WHEN 0 THEN facts END AS facts
  FROM levels, list_members(table_name, dimension, level);

CREATE OR REPLACE FUNCTION compare(of_table text, cohort_a text, cohort_b text DEFAULT NULL)
  RETURNS TABLE (dimension text, level text, member text, people_a bigint, share_a float8,
                 people_b bigint, share_b float8, difference float8)
  LANGUAGE plpgsql STABLE AS $body$
DECLARE
  -- Each scan finds the cohort again, but grouping sets cost more when they are many.
  levels_in_a_scan CONSTANT integer := 28;
  entity text := (SELECT column_name FROM shellcube.columns
                  WHERE table_name = of_table AND role = 'entity');
  everyone text := format('public.%I', of_table);
  cohort text := E'%1$s WHERE %2$I %3$s (SELECT %2$I FROM %1$s WHERE %4$s\n)';
  sources text[];
  is_a_larger boolean;  -- Than everyone else. NULL if B is given.
  counts text;
  least_shown integer := shellcube.min_participants();
  dimensions jsonb := (SELECT jsonb_object_agg(l.level, l.dimension) FROM shellcube.levels l
                       WHERE table_name = of_table AND depth = 1);
  top text;
  is_shown boolean;
  part jsonb;
  parts jsonb;
  known jsonb := '[]';
BEGIN
  IF entity IS NULL THEN
    RAISE undefined_table USING
      MESSAGE = format('you can read the participants of no fact table "%s"', of_table);
  END IF;
  sources := ARRAY[format(cohort, everyone, entity, 'IN', cohort_a),
                   format(cohort, everyone, entity, 'IN', cohort_b)];
  IF least_shown > 0 THEN
    IF cohort_b IS NULL THEN
      sources[2] := format(cohort, everyone, entity, 'NOT IN', cohort_a);
    ELSE
      -- The third is those by whom they differ, who must be enough too.
      FOR half IN 1..2 LOOP
        sources[3] := format('%s AND %I NOT IN (SELECT %2$I FROM %s)', sources[half], entity, sources[3 - half]);
        EXECUTE 'SELECT count(*) IS NOT NULL FROM ' || sources[3] INTO is_shown;
        EXIT WHEN is_shown;
      END LOOP;
    END IF;
    -- A level whose total is masked has a small member, which its others would give away. A
    -- member of nearly all would give away the rest.
    FOR top IN SELECT jsonb_object_keys(dimensions) LOOP
      parts := '[]';
      FOR half IN 1..cardinality(sources) LOOP
        EXECUTE format($$
          SELECT jsonb_agg(jsonb_build_array(%s, $1, member, people)) FILTER (WHERE member IS NOT NULL)
          FROM (SELECT %2$I::text, grouping(%2$I), count(DISTINCT %3$I) FROM %4$s GROUP BY ROLLUP (%2$I))
            g (member, is_total, people)
          HAVING max(people) FILTER (WHERE is_total = 1) - max(people) FILTER (WHERE member IS NOT NULL) >= $2
          $$, half, top, entity, sources[half])
        INTO part USING top, least_shown;
        parts := parts || part;
        EXIT WHEN parts IS NULL;
      END LOOP;
      known := coalesce(known || parts, known);
    END LOOP;
    FOR half IN 1..2 LOOP
      EXECUTE format('SELECT jsonb_build_array(%s, NULL, NULL, count(DISTINCT %I)) FROM %s',
                     half, entity, sources[half]) INTO part;
      known := known || jsonb_build_array(part);
    END LOOP;
    counts := 'SELECT (c ->> 0)::int, c ->> 1, c ->> 2, (c ->> 3)::bigint FROM jsonb_array_elements($3) c';
  ELSE
    -- Everyone's counts are mostly in the result cache, so only the smaller part need be scanned.
    IF cohort_b IS NULL THEN
      EXECUTE format('SELECT 2 * (SELECT count(*) FROM %s) > (SELECT count(*) FROM %s)',
                     sources[1], everyone) INTO is_a_larger;
      sources[2] := everyone;
      IF is_a_larger THEN
        sources := ARRAY[everyone, format(cohort, everyone, entity, 'NOT IN', cohort_a)];
      END IF;
    END IF;
    SELECT string_agg(format('SELECT %s, NULL::text, NULL::text, count(DISTINCT %I) FROM %s',
                             side, entity, source), ' UNION ALL ')
    INTO counts FROM unnest(sources) WITH ORDINALITY s (source, side);
    SELECT counts || coalesce(string_agg(format(
        ' UNION ALL SELECT %s, CASE %s END, coalesce(%s), count(DISTINCT %I) FROM %s GROUP BY GROUPING SETS (%s)',
        side, names, texts, entity, source, keys), ''), '')
    INTO counts
    FROM unnest(sources) WITH ORDINALITY s (source, side), (
      SELECT string_agg(format('WHEN %1$I IS NOT NULL THEN %1$L', name), ' ') AS names,
        string_agg(format('%I::text', name), ', ') AS texts, string_agg(quote_ident(name), ', ') AS keys
      FROM (SELECT l.level AS name, row_number() OVER () - 1 AS place
            FROM shellcube.levels l WHERE table_name = of_table AND depth = 1)
      GROUP BY place / levels_in_a_scan);
  END IF;

  -- With `known` it must read nothing of the cluster's, or those labels would be audited.
  RETURN QUERY EXECUTE format($$
    WITH paired AS (
      SELECT level, member, coalesce(max(people) FILTER (WHERE side = 1), 0) AS a,
        coalesce(max(people) FILTER (WHERE side = 2), 0) AS b
      FROM (%s) c (side, level, member, people)
      GROUP BY level, member),
    counted AS (
      SELECT level, member, CASE WHEN $2 THEN a - b ELSE a END AS a,
        CASE WHEN NOT $2 THEN b - a ELSE b END AS b
      FROM paired)
    SELECT $1 ->> m.level, m.level, m.member, m.a, p, m.b, q, d
    FROM counted m JOIN counted whole ON whole.level IS NULL,
      LATERAL (SELECT m.a::float8 / nullif(whole.a, 0) AS p, m.b::float8 / nullif(whole.b, 0) AS q),
      LATERAL (SELECT sqrt((p * (1 - p) + q * (1 - q)) / 2) AS spread),
      LATERAL (SELECT CASE WHEN p = q THEN 0 WHEN spread = 0 THEN (p - q) * 'Infinity'
                           ELSE (p - q) / spread END AS d)
    WHERE m.level IS NOT NULL
    ORDER BY abs(d) DESC, m.level, m.member
    $$, counts)
  USING dimensions, is_a_larger, known;
END
$body$;
