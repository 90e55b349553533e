SELECT region, sum(doubled) FROM women WHERE smoker GROUP BY 1;
SELECT r, count(*) FROM (SELECT lower(region) r, * FROM (SELECT * FROM women ORDER BY day) a) b GROUP BY 1;
SELECT region, n FROM cells WHERE sex = 'F' AND total > 0;
SELECT sex, max(n) FROM cells GROUP BY 1;
SELECT * FROM cells a JOIN cells b USING (region) WHERE a.sex < b.sex;
SELECT count(*) FROM visits WHERE cost > (SELECT avg(cost) FROM visits);
SELECT count(*) FROM visits, (SELECT avg(cost) mean FROM visits) m WHERE cost > mean;
SELECT count(*) FROM visits WHERE dx IN (SELECT dx FROM visits WHERE cost > 890);
SELECT count(*) FROM visits WHERE dx IN (SELECT dx FROM visits GROUP BY 1 ORDER BY sum(cost) LIMIT 3);
SELECT code, (SELECT count(*) FROM visits WHERE dx = code) FROM codes;
SELECT code, s.* FROM codes, LATERAL (SELECT sex, sum(cost * weight) FROM visits WHERE dx = code GROUP BY 1) s;
SELECT sex, count(*) FROM visits WHERE smoker GROUP BY 1 UNION ALL SELECT 'all', count(*) FROM visits;
WITH RECURSIVE years (y) AS (SELECT 2023 UNION SELECT y + 1 FROM years WHERE y < 2026)
  SELECT y, (SELECT count(*) FROM visits WHERE year = y) FROM years;
EXECUTE filtered ('{A1,B2,C3}', '2024-01-01', 100.5, 1);
SELECT count(*) FROM visits WHERE dx IN (SELECT code FROM codes) AND pid IN (SELECT id FROM people);
SELECT count(*) FROM visits WHERE dx NOT IN (SELECT code FROM codes);
SELECT count(*) FROM visits WHERE dx NOT IN (SELECT code FROM keyed);
SELECT count(*) FROM visits v WHERE NOT EXISTS (SELECT FROM codes c WHERE c.code = v.dx AND weight > 1);
WITH list (code) AS (VALUES ('A1'), ('B2')) SELECT count(*) FROM visits
  WHERE pid IN (SELECT pid FROM visits WHERE dx IN (SELECT code FROM list)) AND dx NOT IN (TABLE list);
SELECT category, sex, count(*), count(DISTINCT pid), sum(cost), avg(lab), avg(minutes), max(day), count(age)
  FROM visits JOIN codes ON dx = code GROUP BY 1, 2;
SELECT count(*), count(DISTINCT pid), sum(lab) FROM codes, visits WHERE code = dx AND category <> 'none';
SELECT count(*) FROM visits JOIN codes ON dx = code WHERE category = 'unheard of';
SELECT category, sum(cost * weight), stddev(cost), count(*) FILTER (WHERE weight > age / 40)
  FROM visits JOIN keyed ON dx = code GROUP BY ROLLUP (1);
SELECT category, count(*) FROM visits LEFT JOIN codes ON dx = code AND weight > 1
  WHERE category IS DISTINCT FROM 'lung' GROUP BY 1;
SELECT coalesce(category, 'other'), sum(cost * coalesce(weight, 1)) FROM visits
  LEFT JOIN (VALUES ('A1', 'heart', 1.5), ('B3', 'lung', 2)) c (code, category, weight) ON dx = code
  GROUP BY ROLLUP (1);
SELECT arm, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost) FROM visits JOIN people ON pid = id GROUP BY 1;
SELECT category, count(*), count(DISTINCT pid) FROM visits LEFT JOIN codes ON dx = code GROUP BY 1;
SELECT arm, category, count(*) FROM visits JOIN people ON pid = id JOIN codes ON dx = code GROUP BY 1, 2;
SELECT arm, count(*) FROM visits JOIN people ON pid = id
  WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2;
SELECT date_trunc('month', day), region, sex, count(*) FROM visits
  JOIN (SELECT region AS r, sex AS s, count(*) n FROM visits WHERE smoker GROUP BY region, sex
  ORDER BY n DESC, 1, 2 LIMIT 3) top ON region = r AND sex = s WHERE smoker GROUP BY 1, 2, 3;
SELECT sum(cost) FROM pg_temp.with_dx('A1') WHERE pid IN (SELECT pid FROM pg_temp.with_dx(code => 'B1'));
SELECT code, (SELECT sum(cost) FROM pg_temp.with_dx(code)) FROM codes;
SELECT (SELECT sum(a.cost) FROM (SELECT cost FROM visits WHERE dx = code) a) FROM keyed;
SELECT count(*) FROM visits v WHERE cost > (SELECT avg(cost) FROM visits o WHERE o.region = v.region);
