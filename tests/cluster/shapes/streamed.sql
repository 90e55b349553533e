SELECT * FROM visits;
SELECT v::text FROM visits v WHERE dx = 'A1';
SELECT FROM visits WHERE smoker;
SELECT pid, cost * 2 FROM women WHERE lower(region) = 'north' AND age <> 0 AND 100 / age > 2;
SELECT count(*) FROM (SELECT * FROM visits WHERE smoker LIMIT 20 OFFSET 3) first;
SELECT pid, day, cost FROM visits ORDER BY cost DESC NULLS LAST, 1, 2 LIMIT 12;
SELECT region, pid, day FROM visits ORDER BY region DESC, 2, 3 LIMIT 500;
SELECT pid, dx FROM visits WHERE pid IN (SELECT pid FROM visits WHERE cost > 895) AND random() < 2;
SELECT sex, string_agg(dx, ',' ORDER BY dx) FROM visits WHERE pid IN (SELECT id FROM people) GROUP BY 1;
SELECT count(*) FROM guarded WHERE pg_temp.band(age) = 'band 1';
SELECT pid, day, count(*) OVER (PARTITION BY pid) FROM visits WHERE dx = 'A1';
SELECT pid, arm, cost FROM visits JOIN people ON pid = id;
SELECT f::text FROM keyed, pg_temp.with_dx(code) f;
SELECT * FROM (SELECT pid, day, min(day) OVER (PARTITION BY pid) first FROM visits) w WHERE day = first;
SELECT pid, (SELECT max(cost) FROM visits o WHERE o.dx = v.dx) FROM visits v WHERE age = 5 AND smoker LIMIT 900;
SELECT array_agg(day) FROM (SELECT day FROM visits WHERE pid IN (SELECT pid FROM visits WHERE cost > 898)
  ORDER BY day) sorted;
SELECT * FROM (SELECT cost, pid FROM visits ORDER BY 1 DESC NULLS LAST, 2) sorted LIMIT 5;
SELECT DISTINCT ON (region) region, cost FROM visits ORDER BY region, cost DESC NULLS LAST;
SELECT rank(50) WITHIN GROUP (ORDER BY age), percent_rank(50) WITHIN GROUP (ORDER BY age), cume_dist(50)
  WITHIN GROUP (ORDER BY age) FROM visits;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY timestamp '2026-01-01' - day) FROM visits;
SELECT sum(lab::real), avg(lab::real) FROM visits;
SELECT sum(cost::money) FROM visits;
SELECT p, percentile_cont(p) WITHIN GROUP (ORDER BY cost) FROM visits, (VALUES (0.25), (0.5)) f (p) GROUP BY p;
SELECT k, percentile_disc(k) WITHIN GROUP (ORDER BY cost) FROM visits, generate_series(0.1, 0.9, 0.2) k GROUP
  BY k;
SELECT count(v.*), count(v) FROM visits v;
SELECT count(*) FROM visits v WHERE v IS NOT NULL;
SELECT count(*) FROM (SELECT region FROM visits LIMIT 1001) d;
SELECT region, (SELECT count(*) + 0 FROM keyed WHERE weight * 300 < count(v.cost)) FROM visits v GROUP BY 1;
SELECT * FROM (SELECT * FROM visits WHERE dx = 'A1') q ORDER BY big LIMIT 5;
SELECT * FROM (SELECT * FROM visits ORDER BY big) q LIMIT 5 OFFSET 5;
SELECT * FROM (SELECT * FROM visits ORDER BY day) q ORDER BY big LIMIT 5;
SELECT * FROM (SELECT * FROM visits ORDER BY big) q WHERE sex = 'F' LIMIT 5;
SELECT pid, cost FROM visits ORDER BY cost * minutes DESC NULLS LAST LIMIT 5;
SELECT pid, abs(big) a FROM visits ORDER BY a LIMIT 5;
SELECT pid, cost, category FROM visits JOIN keyed ON dx = code ORDER BY big LIMIT 5;
SELECT pid, cost, category FROM visits LEFT JOIN keyed ON dx = code ORDER BY big LIMIT 5;
SELECT count(*) FROM (SELECT pid, arm FROM visits JOIN people ON pid = id LIMIT 5) q;
SELECT count(*) FROM (SELECT * FROM visits WHERE dx = 'A1' UNION ALL SELECT * FROM visits WHERE smoker LIMIT
  5) q;
SELECT count(*) FROM (SELECT * FROM visits ORDER BY random() LIMIT 5) q;
SELECT * FROM visits LIMIT 0;
SELECT * FROM (SELECT *, row_number() OVER (ORDER BY big) rn FROM visits) q WHERE rn <= 5;
SELECT * FROM visits WHERE cost = (SELECT max(cost) FROM visits);
SELECT pid, big, count(*) OVER () FROM visits ORDER BY big LIMIT 5;
