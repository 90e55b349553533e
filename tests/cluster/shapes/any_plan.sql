SELECT code, (SELECT count(*) FROM visits v JOIN keyed k ON dx >= k.code WHERE k.code > c.code) FROM codes c;
SELECT code, (SELECT count(DISTINCT pid) FROM (SELECT * FROM visits JOIN keyed k ON dx = k.code WHERE k.weight
  <= c.weight) q) FROM codes c;
SELECT code, (SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits JOIN (SELECT code FROM keyed
  WHERE weight <= c.weight) k ON dx = k.code GROUP BY 1 HAVING count(*) > 1)) FROM codes c;
SELECT code, (SELECT avg(n) FROM (SELECT count(*) n FROM visits WHERE dx <> c.code GROUP BY pid, year) p) FROM
  codes c;
SELECT code, s.* FROM codes c, LATERAL (SELECT category, count(pid) FROM keyed LEFT JOIN visits ON dx =
  keyed.code AND minutes > c.weight * 30 GROUP BY 1) s;
WITH l AS MATERIALIZED (SELECT * FROM keyed) SELECT l.category, count(pid), (SELECT count(*) FROM l) FROM l
  LEFT JOIN visits ON dx = code AND pid IN (SELECT pid FROM visits JOIN l ON dx = code) GROUP BY 1;
WITH l AS (SELECT * FROM keyed) SELECT (SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE
  dx IN (SELECT code FROM l))), (SELECT count(*) FROM (SELECT * FROM visits JOIN l ON dx = code) q);
SELECT category, count(*), count(pid), sum(coalesce(cost, 5)), avg(lab), sum(weight), avg(weight),
  count(weight), min(dx), max(coalesce(age, 999)), bool_or(smoker) FILTER (WHERE sex = 'F') FROM codes FULL JOIN
  visits ON dx = code GROUP BY ROLLUP (1);
SELECT category, count(*), count(pid), sum(coalesce(age, 5)), avg(lab), sum(weight), avg(weight),
  count(weight), min(dx), max(coalesce(age, 999)), sum(cost) FILTER (WHERE sex = 'F'), count(*) FILTER (WHERE
  sex IS NULL) FROM codes FULL JOIN visits ON dx = code GROUP BY ROLLUP (1);
SELECT dx, count(*), sum(big), avg(minutes) FROM (SELECT code dx FROM codes) c FULL JOIN visits USING (dx)
  GROUP BY 1;
SELECT category, sum(100 / age), avg(age * weight) FILTER (WHERE smoker) FROM visits JOIN codes ON dx > code
  AND age > weight GROUP BY 1;
SELECT count(*), sum(cost), max(day) FROM codes LEFT JOIN visits ON false;
SELECT count(*), sum(cost) FROM codes LEFT JOIN visits ON weight > 1 AND dx = 'nothing';
SELECT count(*), count(a.pid), sum(b.cost), avg(a.minutes) FROM keyed LEFT JOIN visits a ON a.dx = code LEFT
  JOIN visits b ON b.day = a.day AND b.smoker;
SELECT k, count(*), max(c) FROM (SELECT dx::varchar(5) k, cost c FROM visits UNION ALL SELECT code, weight
  FROM keyed) u GROUP BY 1;
SELECT k, count(*), max(c) FROM (SELECT dx::varchar(5) k, cost c FROM visits UNION ALL SELECT
  clinic::varchar(5), cost FROM women UNION ALL SELECT 'x'::varchar(5), cost FROM visits WHERE false) u WHERE c
  > 5 GROUP BY 1;
SELECT y, count(*) FROM (SELECT year y FROM visits UNION ALL SELECT pid FROM visits WHERE dx = 'A1') u GROUP
  BY 1;
SELECT r, count(*), string_agg(DISTINCT sex, ',') FROM (SELECT region COLLATE "und-x-icu" r, sex FROM women) q
  GROUP BY 1 ORDER BY 1;
SELECT region, string_agg(DISTINCT dx, ','), sum(doubled), rank() OVER (ORDER BY count(*)), GROUPING(region)
  FROM women GROUP BY ROLLUP (1) HAVING count(*) > (SELECT count(*) FROM codes) ORDER BY 3 LIMIT 4;
SELECT string_agg(DISTINCT dx, ','), count(*) FROM guarded;
SELECT count(*) FROM (SELECT dx FROM visits INTERSECT ALL SELECT dx FROM women) q;
SELECT count(*) FROM ((SELECT dx FROM visits UNION ALL SELECT clinic FROM visits) EXCEPT ALL (SELECT dx FROM
  women UNION SELECT dose FROM women)) q;
SELECT code FROM codes WHERE code IN (SELECT dx FROM visits EXCEPT ALL SELECT dx FROM women);
SELECT code FROM codes WHERE code IN (SELECT dx FROM visits ORDER BY big LIMIT 20);
SELECT code FROM codes WHERE EXISTS (SELECT FROM visits WHERE dx = code OFFSET 85);
SELECT code FROM codes WHERE code IN (SELECT dx FROM visits OFFSET 3000);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM visits o WHERE o.pid = v.pid OFFSET 5);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT count(*) FROM visits o WHERE o.pid = v.pid AND dx = 'A1');
SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM visits o WHERE o.pid = v.pid AND dx = 'A1' LIMIT 0);
SELECT count(*) FROM visits v WHERE (SELECT DISTINCT sex FROM visits o WHERE o.pid = v.pid) = 'F' AND dx =
  'A1';
SELECT count(*) FROM visits v WHERE (SELECT count(*) FROM visits o WHERE o.pid = v.pid GROUP BY o.sex) > 3 AND
  dx = 'A1';
SELECT count(*) FROM visits v WHERE (SELECT day FROM visits o WHERE o.pid = v.pid) > day;
SELECT (SELECT weight FROM codes WHERE code = dx), count(*) FROM visits GROUP BY 1;
SELECT (SELECT weight FROM codes WHERE code = dx), count(*) FROM visits WHERE dx >= 'B' GROUP BY 1;
SELECT (SELECT max(weight) FROM codes WHERE code = dx), (SELECT count(*) FROM codes WHERE code = dx), count(*)
  FROM visits GROUP BY 1, 2;
SELECT (SELECT 1 / (weight - 2) FROM keyed WHERE code = dx), count(*) FROM visits WHERE dx <> 'A2' GROUP BY 1;
SELECT 1 / (weight - 2), count(*) FROM (SELECT * FROM visits JOIN keyed ON dx = code) q WHERE dx <> 'A2' GROUP
  BY 1;
SELECT count(*) FROM (SELECT pid FROM visits JOIN keyed ON dx = code WHERE weight <> 2 GROUP BY 1 HAVING sum(1
  / (weight - 2)) < 0) q;
SELECT pid, 1 / (weight - 2) FROM visits JOIN keyed ON dx = code WHERE dx <> 'A2' ORDER BY big LIMIT 3;
SELECT o, count(*), sum(n) FROM (SELECT pid, odd + 0 o, count(*) n FROM visits GROUP BY pid, odd) p GROUP BY 1;
SELECT q, count(*) FROM (SELECT DISTINCT pid, dose::int q FROM visits WHERE dose <> 'none') p GROUP BY 1;
SELECT s, count(*), count(DISTINCT pid), max(m) FROM (SELECT pid, smoker s, lower(region) r,
  date_trunc('year', day) y, max(dx) m FROM visits GROUP BY 1, 2, 3, 4 HAVING count(*) > 1) p WHERE r <> 'north'
  GROUP BY CUBE (1);
SELECT pid, year, sum(n) FROM (SELECT pid, year, sex, count(*) n FROM visits GROUP BY 1, 2, 3) p GROUP BY 1, 2
  ORDER BY 3 DESC, 1, 2 LIMIT 5;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY t), mode() WITHIN GROUP (ORDER BY n), count(DISTINCT n),
  stddev(t), count(DISTINCT pid) FROM (SELECT pid, year, count(*) n, sum(cost) t FROM visits GROUP BY 1, 2) p;
SELECT avg(c), count(s) FROM (SELECT DISTINCT ON (pid) pid, cost c, smoker s FROM visits ORDER BY pid, smoker
  DESC, lab, cost) p;
SELECT * FROM (SELECT DISTINCT ON (pid) pid, big FROM visits ORDER BY pid, big) p ORDER BY 2 LIMIT 3;
SELECT DISTINCT ON (pid) big FROM visits ORDER BY pid DESC, big LIMIT 4 OFFSET 1;
SELECT count(*) FROM (SELECT pid, row_number() OVER (PARTITION BY pid) n FROM visits) w WHERE n = 1.0;
SELECT count(*), count(w.pid) FROM visits v LEFT JOIN (SELECT pid, day, row_number() OVER (PARTITION BY pid
  ORDER BY day) n FROM visits WHERE dx = 'A1') w ON w.pid = v.pid AND n = 1 AND v.day >= w.day;
SELECT count(*), count(v.pid) FROM (SELECT pid, day, row_number() OVER (PARTITION BY pid ORDER BY day) n FROM
  visits WHERE dx = 'A1') w LEFT JOIN (SELECT DISTINCT pid FROM visits WHERE smoker) v ON w.pid = v.pid AND n =
  1;
SELECT n, count(*) FROM (SELECT pid, count(*) OVER (PARTITION BY pid) n, rank() OVER (PARTITION BY pid ORDER
  BY year) r FROM visits) w WHERE 2 > r GROUP BY 1;
SELECT * FROM (SELECT dx, count(*) n, rank() OVER (ORDER BY count(*) DESC) r, sum(count(*)) OVER () t FROM
  visits GROUP BY 1) q WHERE r <= 2;
SELECT * FROM (SELECT day, count(*) n, dense_rank() OVER (ORDER BY count(*) DESC) r FROM visits GROUP BY 1) q
  WHERE r <= 3;
SELECT * FROM (SELECT region, sex, count(*) n FROM visits GROUP BY ROLLUP (1, 2)) q WHERE sex IS NULL ORDER BY
  n DESC, 1 LIMIT 3;
SELECT n + 1 FROM (SELECT count(*) n FROM visits GROUP BY day) q ORDER BY n + 1 DESC FETCH FIRST 3 ROWS WITH
  TIES;
SELECT * FROM cells ORDER BY total LIMIT 9223372036854775807 OFFSET 2;
SELECT * FROM cells ORDER BY total LIMIT NULL OFFSET 2;
SELECT n, count(*) OVER () FROM cells ORDER BY total LIMIT 2;
SELECT 1 / (weight - 2), count(*) FROM visits JOIN codes ON dx = code WHERE dx <> 'A2' GROUP BY 1;
SELECT 1 / (weight - 2), count(*) FROM visits JOIN codes ON dx = code GROUP BY 1;
SELECT sum(cost / n) FROM visits JOIN (VALUES ('A1', 0)) c (code, n) ON dx = code WHERE age > 999;
SELECT 1 / n, count(*) FROM visits JOIN (VALUES ('A1', 0), ('Z9', 1)) c (code, n) ON dx = code JOIN people ON pid = id
  WHERE age > 999 GROUP BY 1;
SELECT count(*) FROM visits a WHERE dx = 'A1' AND EXISTS (SELECT FROM visits b WHERE b.pid = a.pid
  AND b.day - a.day <= 2147483647 AND abs(b.day - a.day) <= 9999999);
SELECT count(*) FROM visits a WHERE EXISTS (SELECT FROM visits b WHERE b.pid = a.pid AND b.dx = 'nope'
  AND b.minutes BETWEEN 100 / a.minutes AND 50);
SELECT DISTINCT ON (pid) pid, odd FROM visits WHERE odd = 0 AND big IS NOT NULL ORDER BY pid, odd DESC, big;
SELECT code, avg(odd) FROM keyed LEFT JOIN visits ON dx = code AND odd::text = '-0' GROUP BY 1;
SELECT DISTINCT ON (pid) count(*) OVER (PARTITION BY pid), first_value(dx) OVER (PARTITION BY pid ORDER BY day, dx)
  FROM visits ORDER BY pid, big;
SELECT pid, count(*) FROM visits GROUP BY 1 ORDER BY md5(pid::text) LIMIT 7;
SELECT sum(cost) FROM visits JOIN (SELECT pid, row_number() OVER (ORDER BY md5(pid || 'a')) n FROM (SELECT DISTINCT pid FROM
  visits) d) s USING (pid) WHERE n <= 20;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY 1 ORDER BY random() LIMIT 9) s;
SELECT count(*), sum(cost) FROM visits WHERE pid NOT IN (SELECT id FROM everyone WHERE id % 3 = 0);
SELECT count(*), sum(cost) FROM visits WHERE pid NOT IN (SELECT id FROM everyone);
SELECT label, count(*), count(pid), sum(weight * cost) FROM everyone LEFT JOIN visits ON pid = id AND day > since GROUP BY 1;
SELECT count(*), count(DISTINCT e.id), count(a.id) FROM everyone e FULL JOIN arms a ON a.id = e.id WHERE NOT EXISTS (SELECT FROM
  visits WHERE pid = e.id);
SELECT id IN (SELECT pid FROM visits WHERE dx = 'A1'), id NOT IN (SELECT pid FROM visits WHERE false), count(*) FROM arms
  GROUP BY 1, 2;
SELECT pid, day - lag(day) OVER (PARTITION BY pid ORDER BY day) gap FROM visits ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5;
SELECT pid FROM visits GROUP BY 1 HAVING count(DISTINCT (pid, day)) > 9 OR mode() WITHIN GROUP (ORDER BY age) = 5;
SELECT count(*) FROM visits a, LATERAL (SELECT FROM visits b LEFT JOIN LATERAL (SELECT pid FROM visits c WHERE c.pid = a.pid) l
  ON true WHERE l.pid = a.pid AND b.cost > 895) m WHERE a.cost > 895;
SELECT sex, avg(cost - m), sum(m - cost), stddev(cost - m), sum((cost - m) * (age - a)), avg(abs(cost - m))
  FROM visits JOIN (SELECT dx, avg(cost) m, stddev(cost) s, avg(age) a FROM visits GROUP BY 1) g USING (dx) GROUP BY 1;
SELECT cost < m, cost <= m, age = a, age <> a, cost - m >= s, abs(cost - m) <= s, cost - m = age - a, count(*)
  FROM visits JOIN (SELECT dx, avg(cost) m, stddev(cost) s, avg(age) a FROM visits GROUP BY 1) g USING (dx) GROUP BY 1, 2, 3, 4, 5, 6, 7;
SELECT (cost - m) / s > 1, abs((cost - m) / s) < 0.5, (cost - m) / s <= -1, cost / m >= 1.5, (cost - m) / -s > 0, count(*)
  FROM visits JOIN (SELECT dx, avg(cost) m, stddev(cost) s, avg(age) a FROM visits GROUP BY 1) g USING (dx) GROUP BY 1, 2, 3, 4, 5;
SELECT age / k >= 3, age / k > 3, age / k < 6, age = k, age >= k, count(*) FROM visits
  JOIN (VALUES ('F', 20 / 3.0), ('M', 10.0000000000000000)) t (sex, k) USING (sex) GROUP BY 1, 2, 3, 4, 5;
SELECT count(*) FROM visits JOIN (VALUES ('F', 1 / 3.0), ('M', 0)) t (sex, k) USING (sex) WHERE cost / k > 2;
SELECT count(*) FROM visits, (SELECT avg(cost) m, stddev(cost) s FROM visits) g WHERE abs((cost - m) / s) > 1;
SELECT a < b, a = b, a - b >= 1, count(*), avg(a - b), var_pop(a - b) FROM (SELECT avg(age) FILTER (WHERE smoker) a,
  avg(age) b FROM visits GROUP BY pid) p GROUP BY 1, 2, 3;
