SELECT count(*), sum(a.cost) FROM visits a JOIN visits b ON a.pid = b.pid WHERE a.dx = 'A1' AND b.dx = 'B2';
SELECT count(DISTINCT c.pid), count(v.pid), sum(cost) FROM (SELECT DISTINCT pid FROM visits WHERE dx = 'A1') c
  LEFT JOIN visits v ON v.pid = c.pid AND v.dx = 'B2';
SELECT n, count(*) FROM (SELECT c.pid, count(v.pid) n FROM (SELECT DISTINCT pid FROM visits WHERE dx = 'A1') c
  LEFT JOIN visits v ON v.pid = c.pid AND v.dx = 'B2' GROUP BY 1) p GROUP BY 1;
SELECT count(*) FROM visits WHERE pid = ANY ((SELECT array_agg(DISTINCT pid) FROM visits WHERE dx =
  'A1')::bigint[]);
SELECT count(*) FROM visits WHERE pid::text IN (SELECT pid::text FROM visits WHERE dx = 'A1');
SELECT category, count(DISTINCT pid), coalesce(sum(cost), 0) FROM keyed LEFT JOIN visits ON dx = code AND sex
  = 'F' GROUP BY 1;
SELECT arm, count(*) FROM people p WHERE EXISTS (SELECT 1 FROM visits v WHERE v.pid = p.id AND dx = 'A1')
  GROUP BY 1;
SELECT arm, count(*) FROM people p WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.pid = p.id AND dx = 'A1')
  GROUP BY 1;
SELECT arm, count(*) FROM people WHERE id IN (SELECT pid FROM visits WHERE dx = 'A1') GROUP BY 1;
SELECT count(*) FROM (SELECT id FROM people INTERSECT SELECT pid FROM visits WHERE dx = 'A1') c;
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1' EXCEPT SELECT id FROM people);
SELECT dx, region FROM visits WHERE sex = 'F' INTERSECT SELECT dx, region FROM visits WHERE cost > 880;
SELECT count(*) FROM (SELECT pid, sex FROM visits WHERE dx = 'A1' INTERSECT SELECT pid, sex FROM visits WHERE
  dx = 'B2') c;
SELECT kind, count(*), count(DISTINCT pid) FROM (SELECT pid, 'a' kind FROM visits WHERE dx = 'A1' UNION ALL
  SELECT pid, 'b' FROM visits WHERE smoker) c GROUP BY 1;
SELECT count(*) FROM visits v WHERE day >= ALL (SELECT day FROM visits o WHERE o.pid = v.pid AND day IS NOT
  NULL);
SELECT avg(s) FROM (SELECT stddev(lab) s FROM visits GROUP BY pid) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING stddev(cost) > 200) p;
SELECT avg(s) FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY lab) s FROM visits GROUP BY pid) p;
SELECT q, count(*), avg(n) FROM (SELECT ntile(4) OVER (ORDER BY count(*), pid) q, count(*) n FROM visits GROUP
  BY pid) p GROUP BY 1;
SELECT avg(age(b, a)), max(b::timestamp - a::timestamp) FROM (SELECT min(day) a, max(day) b FROM visits GROUP
  BY pid) p;
SELECT max(n) FROM (SELECT pid, max(n) n FROM (SELECT pid, count(*) n FROM visits GROUP BY 1) a GROUP BY 1) b;
SELECT count(*) OVER () FROM visits GROUP BY pid HAVING count(*) >= 3 LIMIT 1;
SELECT DISTINCT count(*) FROM visits GROUP BY pid;
SELECT region, string_agg(DISTINCT dx, ', ' ORDER BY dx) FROM visits GROUP BY 1;
SELECT region, array_agg(DISTINCT dx) FROM visits GROUP BY 1;
SELECT region, count(*), array_agg(DISTINCT year ORDER BY year DESC) FILTER (WHERE smoker) FROM visits GROUP
  BY 1;
SELECT bit_or(age), bit_and(minutes) FROM visits;
SELECT category, count(*) FROM visits JOIN keyed ON dx = code OR clinic = code GROUP BY 1;
SELECT count(*) FROM visits JOIN (SELECT id::float8 id FROM people) p ON pid = id;
SELECT m, count(pid), sum(cost) FROM generate_series(date '2022-11-01', '2023-06-01', '1 month') m LEFT JOIN
  visits ON date_trunc('month', day) = m GROUP BY 1 ORDER BY 1;
SELECT code, count(*) FROM visits, unnest(ARRAY[dx, clinic]) code GROUP BY 1;
SELECT * FROM (SELECT region, dx, row_number() OVER (PARTITION BY region ORDER BY count(*) DESC, dx) r FROM
  visits GROUP BY 1, 2) t WHERE r <= 3;
SELECT DISTINCT ON (region) region, dx, count(*) FROM visits GROUP BY 1, 2 ORDER BY 1, 3 DESC, 2;
SELECT dx, day, round(sum(cost), 1) s FROM visits GROUP BY 1, 2 ORDER BY s DESC NULLS LAST, 1, 2 LIMIT 5;
SELECT dx, day, coalesce(sum(cost), 0) s FROM visits GROUP BY 1, 2 ORDER BY s DESC, 1, 2 LIMIT 5;
SELECT dx, day, sum(CASE WHEN smoker THEN 1 ELSE 0 END) n FROM visits GROUP BY 1, 2 ORDER BY n DESC, 1, 2
  LIMIT 5;
SELECT dx, day, count(*) FROM visits GROUP BY 1, 2 HAVING 2 <= count(*) AND count(*) > 1.0 AND count(*) IN (2,
  3) AND sum(cost) IS NOT NULL ORDER BY 3 DESC, 1, 2 LIMIT 5;
SELECT sex, count(*) FROM visits JOIN (SELECT pid, year, count(*) n FROM visits WHERE dx = 'A1' GROUP BY 1, 2)
  p USING (pid, year) GROUP BY 1;
SELECT count(*) FROM visits a JOIN visits b ON a.day = b.day AND a.dx = 'A1' AND b.dx = 'B1';
SELECT category, count(DISTINCT pid), count(*) FROM visits JOIN keyed ON dx >= code GROUP BY 1;
SELECT year, count(DISTINCT pid), avg(mean), sum(ratio), sum(labs), max(huge) FROM (SELECT pid, year,
  avg(cost) mean, sum(cost / nullif(minutes, 0)) ratio, sum(lab) labs, sum(big) huge FROM visits WHERE pid IN
  (SELECT pid FROM visits WHERE smoker) GROUP BY 1, 2) p GROUP BY 1;
