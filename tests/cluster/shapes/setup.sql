CREATE TEMPORARY TABLE codes (code text, category text, weight numeric);
INSERT INTO codes VALUES ('A1', 'heart', 1.5), ('A2', 'heart', 2), ('A2', 'heart', 2),
  ('A1', 'lung', 3), ('B3', 'lung', 1), ('B4', NULL, 1), ('Z9', 'none', 1), (NULL, 'none', 1);
CREATE TEMPORARY TABLE keyed (code varchar(9) PRIMARY KEY, category text, weight numeric);
INSERT INTO keyed VALUES ('A1', 'heart', 1.5), ('A2', 'heart', 2.0), ('B3', 'lung', 0.5);
CREATE TEMPORARY TABLE people AS SELECT i * 7 - 20 AS id, i % 3 AS arm FROM generate_series(0, 90) i;
CREATE TEMPORARY VIEW women AS SELECT *, cost * 2 AS doubled FROM visits WHERE sex = 'F';
CREATE TEMPORARY VIEW guarded WITH (security_barrier) AS SELECT * FROM visits WHERE sex = 'F';
CREATE TEMPORARY VIEW cells AS SELECT region, sex, count(*) n, sum(cost) total FROM visits GROUP BY 1, 2;
CREATE FUNCTION pg_temp.band(integer) RETURNS text IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN 'band ' || $1 / 20; END $$;
PREPARE filtered (text[], date, numeric, int) AS SELECT sex, count(*) FROM visits
  WHERE dx = ANY ($1) AND day >= $2 AND cost > $3 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT $4;
CREATE FUNCTION pg_temp.with_dx(code text) RETURNS TABLE (pid bigint, cost numeric) STABLE LANGUAGE sql
  AS $$ SELECT pid, cost FROM visits WHERE dx = code $$;
PREPARE ranked (int) AS SELECT count(*) FROM (SELECT dx, rank() OVER (ORDER BY count(*) DESC) n FROM visits
  GROUP BY 1) w WHERE n <= $1;
CREATE TEMPORARY TABLE arms AS SELECT nullif(i / 2 * 7 - 20, 15) id, i % 3 arm, date '2023-06-01' + i since
  FROM generate_series(0, 200) i UNION ALL VALUES (5, 1, date '2024-01-01'), (8, 2, NULL);
CREATE TEMPORARY TABLE everyone AS SELECT nullif(i, 8)::bigint id, 'label ' || i % 5 label, i % 7 / 4.0 weight,
  date '2023-06-01' + i % 400 since FROM generate_series(-50, 25000) i;
