\echo Use "ALTER EXTENSION shellcube UPDATE" to load this file. \quit

CREATE FUNCTION share(relation regclass, with_group name, ids jsonb) RETURNS text
  AS 'MODULE_PATHNAME', 'shellcube_share' LANGUAGE C STRICT;
COMMENT ON FUNCTION share(regclass, name, jsonb) IS
  'Shares a table, naming the fact table whose ids each column holds, as in {"id": "visits"}';

CREATE FUNCTION list_dictionary() RETURNS TABLE (
  table_name text, kind text, name text, description text, unit text, member_order text[], sql text)
  AS 'MODULE_PATHNAME', 'shellcube_dictionary' LANGUAGE C STABLE;

CREATE VIEW dictionary AS SELECT * FROM list_dictionary();
COMMENT ON VIEW dictionary IS 'What schemas say of tables, dimensions, columns and named measures';
GRANT SELECT ON dictionary TO PUBLIC;

CREATE FUNCTION find_members(of_table text, containing text, most integer DEFAULT 20)
  RETURNS TABLE (level text, member text, facts bigint, people bigint)
  AS 'MODULE_PATHNAME', 'shellcube_find_members' LANGUAGE C STABLE STRICT;
COMMENT ON FUNCTION find_members IS 'Members of any text level that contain the text, best first';

CREATE FUNCTION compare(of_table text, cohort_a text, cohort_b text DEFAULT NULL)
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
  is_masked boolean;
  top text;
  part text;
  parts text;
BEGIN
  IF entity IS NULL THEN
    RAISE undefined_table USING
      MESSAGE = format('you can read the participants of no fact table "%s"', of_table);
  END IF;
  sources := ARRAY[format(cohort, everyone, entity, 'IN', cohort_a),
                   format(cohort, everyone, entity, 'IN', cohort_b)];
  EXECUTE format('SELECT count(*) IS NULL FROM %s WHERE false', everyone) INTO is_masked;
  IF is_masked THEN
    IF cohort_b IS NULL THEN
      sources[2] := format(cohort, everyone, entity, 'NOT IN', cohort_a);
    END IF;
    -- A level whose total is masked has a small member, which its others would give away.
    counts := 'SELECT 1, NULL::text, NULL::text, NULL::bigint WHERE false';
    FOR top IN SELECT l.level FROM shellcube.levels l WHERE table_name = of_table AND depth = 1 LOOP
      FOR half IN 1..2 LOOP
        EXECUTE format($$
          SELECT string_agg(format('(%s, %%L, %%L, %%s)', $1, member, people), ', ')
            FILTER (WHERE member IS NOT NULL)
          FROM (SELECT %2$I::text, grouping(%2$I), count(DISTINCT %3$I) FROM %4$s GROUP BY ROLLUP (%2$I))
            g (member, is_total, people)
          HAVING count(people) FILTER (WHERE is_total = 1) = 1 $$, half, top, entity, sources[half])
        INTO part USING top;
        EXIT WHEN part IS NULL;
        parts := CASE half WHEN 1 THEN part ELSE parts || ', ' || part END;
      END LOOP;
      counts := counts || coalesce(' UNION ALL VALUES ' || CASE WHEN part IS NOT NULL THEN parts END, '');
    END LOOP;
    FOR half IN 1..2 LOOP
      EXECUTE format('SELECT count(DISTINCT %I) FROM %s', entity, sources[half]) INTO part;
      counts := counts || format(' UNION ALL SELECT %s, NULL, NULL, %L::bigint', half, part);
    END LOOP;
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
    SELECT l.dimension, l.level, m.member, m.a, p, m.b, q, d
    FROM counted m JOIN shellcube.levels l ON l.table_name = $1 AND l.level = m.level COLLATE "C"
      JOIN counted whole ON whole.level IS NULL,
      LATERAL (SELECT m.a::float8 / nullif(whole.a, 0) AS p, m.b::float8 / nullif(whole.b, 0) AS q),
      LATERAL (SELECT sqrt((p * (1 - p) + q * (1 - q)) / 2) AS spread),
      LATERAL (SELECT CASE WHEN p = q THEN 0 WHEN spread = 0 THEN (p - q) * 'Infinity'
                           ELSE (p - q) / spread END AS d)
    ORDER BY abs(d) DESC, l.level, m.member
    $$, counts)
  USING of_table, is_a_larger;
END
$body$;
COMMENT ON FUNCTION compare IS
  'Compares the people who have a fact that meets each condition, on every dimension''s first level';

-- The rest of the regression aggregates, which the planner also makes exact.
DO $$
DECLARE
  name text;
BEGIN
  FOREACH name IN ARRAY '{regr_avgx, regr_avgy, regr_sxx, regr_syy, regr_sxy}'::text[] LOOP
    EXECUTE format(
      'CREATE FUNCTION "shellcube private".%1$I(internal) RETURNS float8
         AS ''MODULE_PATHNAME'', ''shellcube_finish_doubles'' LANGUAGE C IMMUTABLE STRICT;
       CREATE AGGREGATE "shellcube private".%1$I(float8, float8) (STYPE = internal, SSPACE = 512,
         SFUNC = "shellcube private".add_moments, FINALFUNC = "shellcube private".%1$I)', name);
  END LOOP;
END
$$;

-- The planner puts it before groups of which it may leave some out. It gives a notice, and 0.
CREATE FUNCTION leaves_out_groups(least_shown integer) RETURNS bigint
  AS 'MODULE_PATHNAME', 'shellcube_leaves_out_groups' LANGUAGE C STABLE STRICT;

-- Over facts the planner uses percentile_cont instead. An administrator's own median stays.
CREATE FUNCTION "shellcube private".median_of(numbers float8[]) RETURNS float8 IMMUTABLE
  RETURN (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM unnest(numbers) n);
DO $$
BEGIN
  CREATE AGGREGATE public.median(float8)
    (STYPE = float8[], SFUNC = array_append, FINALFUNC = "shellcube private".median_of);
EXCEPTION WHEN duplicate_function THEN
END
$$;
