SELECT count(DISTINCT a.pid) FROM visits a JOIN visits b ON a.pid = b.pid WHERE a.dx = 'A1' AND b.dx = 'B2';
SELECT count(DISTINCT a.pid) FROM visits a JOIN visits b USING (pid) WHERE a.dx = 'A1' AND b.dx = 'B2' AND
  b.day > a.day;
SELECT a.sex, count(DISTINCT a.pid) FROM visits a, visits b WHERE a.pid = b.pid AND a.dx = 'A1' AND b.dx =
  'B2' AND b.day > a.day GROUP BY 1;
SELECT count(DISTINCT a.pid) FROM visits a JOIN visits b ON a.pid = b.pid JOIN visits c ON c.pid = b.pid WHERE
  a.dx = 'A1' AND b.dx = 'B2' AND c.smoker;
SELECT DISTINCT a.pid FROM visits a JOIN visits b ON a.pid = b.pid WHERE a.dx = 'A1' AND b.dx = 'B2';
SELECT count(*) FROM (SELECT DISTINCT a.pid FROM visits a JOIN visits b ON a.pid = b.pid WHERE a.dx = 'A1' AND
  b.dx = 'B2') c;
SELECT count(*) FROM visits WHERE pid IN (SELECT a.pid FROM visits a JOIN visits b ON a.pid = b.pid WHERE a.dx
  = 'A1' AND b.dx = 'B2');
SELECT count(DISTINCT a.pid) FROM visits a LEFT JOIN visits b ON a.pid = b.pid AND b.dx = 'B2' WHERE a.dx =
  'A1' AND b.pid IS NULL;
SELECT count(*), sum(a.cost) FROM visits a LEFT JOIN (SELECT pid FROM visits WHERE dx = 'B2') b ON a.pid =
  b.pid WHERE b.pid IS NULL;
SELECT count(*) FROM visits a LEFT JOIN (SELECT DISTINCT pid FROM visits WHERE dx = 'B2') b ON a.pid = b.pid
  WHERE b.pid IS NULL;
SELECT count(*) FROM (SELECT DISTINCT pid FROM visits WHERE dx = 'B2') b RIGHT JOIN visits a ON a.pid = b.pid
  WHERE b.pid IS NULL;
SELECT count(a.pid), count(b.pid), count(*) FROM (SELECT DISTINCT pid FROM visits WHERE dx = 'A1') a FULL JOIN
  (SELECT DISTINCT pid FROM visits WHERE dx = 'B2') b ON a.pid = b.pid;
SELECT a.n, b.n, count(*) FROM (SELECT pid, count(*) n FROM visits WHERE dx = 'A1' GROUP BY 1) a FULL JOIN
  (SELECT pid, count(*) n FROM visits WHERE dx = 'B2' GROUP BY 1) b USING (pid) GROUP BY 1, 2;
SELECT count(DISTINCT v.pid) FROM visits v JOIN (SELECT pid FROM visits WHERE dx = 'A1') c ON c.pid = v.pid
  WHERE smoker;
SELECT count(*) FROM visits v WHERE dx = 'A1' AND EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.dx
  = 'B2' AND o.day BETWEEN v.day AND v.day + 90);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.day > v.day AND
  o.day <= v.day + interval '30 days');
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.region <>
  v.region);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.year = v.year AND
  o.dx = 'A1');
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.dx = 'A1' AND
  v.sex = 'F');
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o WHERE o.pid = v.pid AND o.day - v.day > 30);
SELECT count(*) FROM visits WHERE (pid, year) IN (SELECT pid, year FROM visits WHERE dx = 'A1');
SELECT count(*), sum(cost) FROM visits WHERE (pid, day) IN (SELECT pid, min(day) FROM visits GROUP BY pid);
SELECT count(*) FROM visits WHERE (pid, day) NOT IN (SELECT pid, min(day) FROM visits GROUP BY pid);
SELECT count(*) FROM visits WHERE pid = ANY (SELECT pid FROM visits WHERE dx = 'A1');
SELECT count(*) FROM visits WHERE NOT pid IN (SELECT pid FROM visits WHERE dx = 'A1' AND pid IS NOT NULL ORDER
  BY pid);
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1' GROUP BY pid, year HAVING
  count(*) >= 2);
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1' GROUP BY pid, sex);
SELECT count(*) FROM visits WHERE pid IN (SELECT DISTINCT ON (pid) pid FROM visits WHERE dx = 'A1');
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits GROUP BY pid ORDER BY sum(cost) DESC NULLS
  LAST LIMIT 10);
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits JOIN codes ON dx = code WHERE category =
  'heart');
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits o JOIN codes c ON c.code = o.dx WHERE o.pid =
  v.pid AND category = 'heart');
WITH cases AS (SELECT DISTINCT pid FROM visits JOIN codes ON dx = code WHERE category = 'heart') SELECT sex,
  count(*) FROM visits JOIN cases USING (pid) GROUP BY 1;
WITH first AS (SELECT pid, min(day) d FROM visits JOIN codes ON dx = code WHERE category = 'heart' GROUP BY 1)
  SELECT extract(year FROM d), count(*) FROM first GROUP BY 1;
SELECT category, sum(cost) FROM (SELECT v.*, category FROM visits v JOIN keyed ON dx = code) q01 GROUP BY 1;
SELECT category, count(*) FROM (SELECT v.*, category FROM visits v LEFT JOIN codes ON dx = code) q01 WHERE sex
  = 'F' GROUP BY 1;
WITH j AS (SELECT pid, cost, arm FROM visits JOIN people ON id = pid) SELECT arm, avg(cost), count(DISTINCT
  pid) FROM j GROUP BY 1;
SELECT arm, avg(n) FROM (SELECT pid, count(*) n FROM visits GROUP BY 1) p JOIN people ON id = pid GROUP BY 1;
SELECT arm, avg(n) FROM (SELECT pid, arm, count(*) n FROM visits JOIN people ON id = pid GROUP BY 1, 2) p
  GROUP BY 1;
SELECT code, count(pid) FROM codes LEFT JOIN visits ON dx = code GROUP BY 1;
SELECT arm, count(DISTINCT id), count(DISTINCT pid), count(*) FROM people LEFT JOIN visits ON pid = id AND dx
  = 'A1' GROUP BY 1;
SELECT category, count(*) FROM keyed RIGHT JOIN visits ON dx = code GROUP BY 1;
SELECT code FROM codes WHERE code NOT IN (SELECT dx FROM visits WHERE dx IS NOT NULL);
SELECT code FROM keyed WHERE EXISTS (SELECT FROM visits WHERE dx = code);
SELECT id FROM people EXCEPT SELECT pid FROM visits WHERE dx = 'A1';
SELECT dx FROM visits WHERE sex = 'F' EXCEPT SELECT dx FROM visits WHERE cost > 880;
SELECT dx FROM visits UNION SELECT clinic FROM visits;
SELECT count(DISTINCT pid) FROM (SELECT pid FROM visits WHERE dx = 'A1' UNION ALL SELECT pid FROM visits WHERE
  dx = 'B2') c;
SELECT sex, sum(cost), avg(cost), count(*) FROM (SELECT * FROM visits WHERE year = 2023 UNION ALL SELECT *
  FROM visits WHERE year = 2025) c GROUP BY 1;
SELECT code, count(*) FROM (SELECT dx code FROM visits UNION ALL SELECT clinic FROM visits) c GROUP BY 1;
SELECT arm, count(*) FROM (SELECT DISTINCT pid, 'case' arm FROM visits WHERE dx = 'A1' UNION ALL SELECT
  DISTINCT pid, 'control' FROM visits WHERE pid NOT IN (SELECT pid FROM visits WHERE dx = 'A1')) c GROUP BY 1;
SELECT count(*) FROM (SELECT pid FROM visits WHERE dx = 'A1' UNION SELECT pid FROM visits WHERE dx = 'B2'
  ORDER BY 1) c;
WITH a AS (SELECT pid FROM visits WHERE dx = 'A1'), b AS (SELECT pid FROM visits WHERE dx = 'B2') SELECT pid
  FROM a EXCEPT SELECT pid FROM b;
SELECT count(*) FROM (WITH a AS (SELECT pid FROM visits WHERE dx = 'A1') SELECT pid FROM a INTERSECT SELECT
  pid FROM visits WHERE smoker) c;
SELECT count(*) FROM visits v, LATERAL (SELECT count(*) n, min(day) d FROM visits o WHERE o.pid = v.pid AND dx
  = 'A1') p WHERE n > 0 AND day >= d;
SELECT n, count(*) FROM visits v LEFT JOIN LATERAL (SELECT count(*) n FROM visits o WHERE o.pid = v.pid AND dx
  = 'A1') p ON true GROUP BY 1;
SELECT count(*) FROM visits v WHERE day = (SELECT day FROM visits o WHERE o.pid = v.pid ORDER BY day LIMIT 1);
SELECT count(*) FROM visits v WHERE 'A1' IN (SELECT dx FROM visits o WHERE o.pid = v.pid);
SELECT count(*) FROM visits v WHERE 'A1' NOT IN (SELECT dx FROM visits o WHERE o.pid = v.pid AND dx IS NOT
  NULL);
SELECT count(*) FROM visits v JOIN (SELECT region, avg(cost) m FROM visits GROUP BY 1) r USING (region) WHERE
  cost > m;
SELECT count(*) FROM visits v WHERE (SELECT count(*) FROM visits o WHERE o.pid = v.pid AND o.day < v.day) >= 2;
SELECT sex, avg(n) FROM (SELECT pid, sex, count(*) n FROM visits GROUP BY pid, sex) p GROUP BY 1;
SELECT year, avg(n), count(*) FROM (SELECT pid, year, count(*) n FROM visits GROUP BY pid, year) p GROUP BY 1;
SELECT sex, count(*) FROM (SELECT pid, sex FROM visits GROUP BY pid, sex) p GROUP BY 1;
SELECT sex, count(*) FROM (SELECT pid, sex FROM visits GROUP BY pid, sex HAVING count(*) >= 3) p GROUP BY 1;
SELECT sex, avg(n) FROM (SELECT pid, max(sex) sex, count(*) n FROM visits GROUP BY pid) p GROUP BY 1;
SELECT sex, avg(n) FROM (SELECT pid, any_value(sex) sex, count(*) n FROM visits GROUP BY pid) p GROUP BY 1;
SELECT count(*) FROM (SELECT DISTINCT pid, day FROM visits) p;
SELECT count(DISTINCT (pid, day)) FROM visits;
SELECT count(DISTINCT pid || '-' || year) FROM visits;
SELECT count(*) FROM (SELECT pid FROM visits WHERE dx IN ('A1', 'B2') GROUP BY pid HAVING count(DISTINCT dx) =
  2) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING max((dx = 'A1')::int) = 1 AND sum((dx =
  'B2')::int) = 0) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING count(CASE WHEN dx = 'A1' THEN 1 END) > 0 AND
  count(nullif(dx = 'B2', false)) = 0) p;
SELECT avg(share) FROM (SELECT avg(CASE WHEN smoker THEN 1.0 ELSE 0.0 END) share FROM visits GROUP BY pid) p;
SELECT dx, count(*) FROM (SELECT DISTINCT ON (pid) pid, dx FROM visits ORDER BY pid, day, big, cost, lab) p
  GROUP BY 1;
SELECT avg(cost) FROM (SELECT DISTINCT ON (pid) * FROM visits WHERE dx LIKE 'A%' ORDER BY pid, day DESC NULLS
  LAST, big, cost) p;
SELECT DISTINCT ON (pid) pid, day FROM visits ORDER BY pid, day;
SELECT dx, count(*) FROM (SELECT *, row_number() OVER (PARTITION BY pid ORDER BY day, big, cost, lab) rn FROM
  visits) w WHERE rn = 1 GROUP BY 1;
SELECT extract(year FROM day), count(*) FROM (SELECT pid, day, row_number() OVER (PARTITION BY pid ORDER BY
  day) rn FROM visits WHERE dx = 'A1') w WHERE rn = 1 GROUP BY 1;
SELECT sex, count(*), sum(cost) FROM (SELECT *, rank() OVER (PARTITION BY pid ORDER BY day DESC) rn FROM
  visits) w WHERE rn = 1 GROUP BY 1;
SELECT sex, count(*) FROM (SELECT *, dense_rank() OVER (PARTITION BY pid ORDER BY day) rn FROM visits) w WHERE
  rn <= 1 GROUP BY 1;
SELECT count(*) FROM (SELECT day, first_value(day) OVER (PARTITION BY pid ORDER BY day) f FROM visits) w WHERE
  day > f + 30;
SELECT count(*) FROM (SELECT day, min(day) OVER (PARTITION BY pid ORDER BY day ROWS BETWEEN UNBOUNDED
  PRECEDING AND UNBOUNDED FOLLOWING) f FROM visits) w WHERE day > f + 30;
SELECT count(*) FROM (SELECT DISTINCT pid, count(*) OVER (PARTITION BY pid) n FROM visits) w WHERE n > 3;
SELECT DISTINCT pid, min(day) OVER (PARTITION BY pid) FROM visits;
SELECT count(*) FROM (SELECT pid, min(day) FILTER (WHERE dx = 'A1') a, min(day) FILTER (WHERE dx = 'B2') b
  FROM visits GROUP BY 1) p WHERE b IS NULL OR a < b;
SELECT avg(extract(epoch FROM b::timestamp - a::timestamp) / 86400), avg((b - a) / 365.25) FROM (SELECT
  min(day) a, max(day) b FROM visits GROUP BY pid) p;
SELECT avg(n) FROM (SELECT v.pid, count(*) n FROM visits v JOIN (SELECT pid, min(day) d FROM visits WHERE dx =
  'A1' GROUP BY 1) f USING (pid) WHERE day > d GROUP BY 1) p;
SELECT count(*) FROM (SELECT v.pid, f.d, min(day) nxt FROM visits v JOIN (SELECT pid, min(day) d FROM visits
  WHERE dx = 'A1' GROUP BY 1) f USING (pid) WHERE day > d GROUP BY 1, 2) p WHERE nxt - d < 60;
SELECT count(*) FROM (SELECT pid, count(*) n FROM visits GROUP BY 1) p WHERE n > (SELECT avg(n) FROM (SELECT
  count(*) n FROM visits GROUP BY pid) q);
SELECT jsonb_agg(DISTINCT sex) FROM visits;
SELECT pid, any_value(sex) FROM visits GROUP BY 1;
SELECT stddev(DISTINCT age) FROM visits;
SELECT avg(CAST(minutes AS FLOAT)), sum(CAST(smoker AS INTEGER)), avg(CAST(age AS NUMERIC)), stddev_samp(lab)
  FROM visits;
SELECT round(100.0 * count(*) FILTER (WHERE smoker) / count(*), 1), round(avg(lab)::numeric, 2) FROM visits
  GROUP BY region;
SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost::float8 / nullif(minutes, 0)) FROM visits
  GROUP BY 1;
SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost / nullif(minutes, 0)) FROM visits GROUP BY 1;
SELECT unnest(percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY lab)) FROM visits;
SELECT exp(avg(ln(cost))) FROM visits WHERE cost > 0;
SELECT sum(cost * minutes) / sum(minutes), sum(power(cost, 2)), sum(cost ^ 2), avg(sqrt(abs(cost))),
  sum(sign(cost)) FROM visits;
SELECT var_pop(big::numeric * minutes), stddev(cost * big) FROM visits;
SELECT avg(abs(cost - (SELECT avg(cost) FROM visits))) FROM visits;
SELECT count(*) FROM visits, (SELECT avg(lab) m, stddev(lab) s FROM visits) t WHERE abs(lab - m) / s > 1.5;
WITH b AS (SELECT min(cost) lo, max(cost) hi FROM visits) SELECT width_bucket(cost, lo, hi, 10), count(*) FROM
  visits, b GROUP BY 1;
WITH b AS (SELECT min(lab) lo, max(lab) hi FROM visits) SELECT floor((lab - lo) / ((hi - lo) / 8)) * ((hi -
  lo) / 8) + lo, count(*) FROM visits CROSS JOIN b GROUP BY 1;
SELECT label, count(*) FROM visits JOIN (VALUES ('young', 0, 39), ('middle', 40, 64), ('old', 65, 200)) b
  (label, lo, hi) ON age BETWEEN lo AND hi GROUP BY 1;
SELECT label, count(*), sum(cost) FROM visits JOIN (VALUES ('a', 'A%'), ('one', '%1'), ('a', 'A1')) b (label,
  pattern) ON dx LIKE pattern GROUP BY 1;
SELECT label, count(*) FROM visits LEFT JOIN (VALUES ('young', 0, 39), ('old', 65, 200)) b (label, lo, hi) ON
  age BETWEEN lo AND hi GROUP BY 1;
SELECT count(*) FROM visits WHERE EXISTS (SELECT FROM codes WHERE dx LIKE code || '%');
SELECT count(*) FROM visits WHERE dx LIKE ANY (SELECT left(code, 1) || '%' FROM keyed);
SELECT count(*) FROM visits WHERE (dx, sex) IN (VALUES ('A1', 'F'), ('B2', 'M'));
SELECT count(*) FROM visits WHERE (dx, sex) IN (('A1', 'F'), ('B2', 'M'));
SELECT count(*) FROM visits WHERE (dx, region) IN (SELECT dx, region FROM visits GROUP BY 1, 2 ORDER BY
  sum(cost) DESC LIMIT 5);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM (VALUES ('A1', 'F'), ('B2', 'M')) c (d, s) WHERE d =
  dx AND s = sex);
SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM people WHERE id = pid AND arm * 20 < age);
SELECT (SELECT category FROM keyed WHERE code = dx), count(*) FROM visits GROUP BY 1;
SELECT sum(cost * (SELECT weight FROM keyed WHERE code = dx)) FROM visits;
SELECT category, count(*) FROM visits JOIN keyed ON left(dx, 2) = code GROUP BY 1;
SELECT category, count(*) FROM visits LEFT JOIN keyed ON dx = code AND sex = 'F' GROUP BY 1;
SELECT category, count(*) FROM visits JOIN codes ON dx IS NOT DISTINCT FROM code GROUP BY 1;
SELECT category, count(*) FROM visits JOIN codes ON (dx = code OR (dx IS NULL AND code IS NULL)) GROUP BY 1;
SELECT region, sex, count(*) FROM visits JOIN (SELECT region r, sum(cost) s FROM visits GROUP BY 1 ORDER BY 2
  DESC LIMIT 6) t ON region IS NOT DISTINCT FROM r GROUP BY 1, 2;
SELECT category, count(*) FROM visits JOIN codes ON dx = code GROUP BY ROLLUP (1);
SELECT category, count(DISTINCT code), count(*) FROM visits JOIN codes ON dx = code GROUP BY 1;
SELECT name, count(*) FROM visits JOIN keyed ON dx = code JOIN (VALUES ('heart', 'Heart'), ('lung', 'Lung')) n
  (category, name) USING (category) GROUP BY 1;
SELECT name, count(*) FROM visits LEFT JOIN keyed ON dx = code LEFT JOIN (VALUES ('heart', 'Heart')) n
  (category, name) USING (category) GROUP BY 1;
SELECT code, category, count(*) FROM visits JOIN keyed ON dx = code GROUP BY code;
SELECT count(*) FROM visits JOIN (SELECT id::numeric id FROM people) p ON pid = id;
SELECT count(*) FROM visits WHERE pid IN (SELECT id::float8 FROM people);
SELECT count(*) FROM visits JOIN (SELECT id::text id FROM people) p ON pid::text = id;
SELECT count(*) FROM visits JOIN (SELECT code::char(2) code FROM keyed) p ON dx = code;
SELECT count(*) FROM visits JOIN unnest(ARRAY['A1', 'B2']) code ON dx = code;
SELECT count(*) FROM visits WHERE dx IN (SELECT unnest(string_to_array('A1,B2', ',')));
SELECT m, n FROM generate_series(2022, 2026) m LEFT JOIN (SELECT year, count(*) n FROM visits GROUP BY 1) c ON
  year = m;
SELECT arm, count(*) FROM visits JOIN (SELECT id, arm, date '2024-01-01' + id enrolled FROM people) p ON pid =
  id AND day >= enrolled GROUP BY 1;
SELECT band, count(*) FROM visits, LATERAL (SELECT age / 10 band) b GROUP BY 1;
SELECT unnest(string_to_array(region, ' ')) word, count(*) FROM visits GROUP BY 1;
SELECT DISTINCT unnest(string_to_array(region, ' ')) FROM visits;
SELECT (regexp_match(dx, '([A-Z])'))[1], substring(dx FROM '\d'), split_part(region, ' ', 1), initcap(region),
  count(*) FROM visits GROUP BY 1, 2, 3, 4;
SELECT to_char(day, 'YYYY-MM'), date_part('isodow', day), date_bin('7 days', day, '2023-01-02'),
  make_date(year, 1, 1), count(*) FROM visits GROUP BY 1, 2, 3, 4;
SELECT CAST(DATE_TRUNC('week', CAST(day AS timestamp) + INTERVAL '1 day') AS date) + INTERVAL '-1 day',
  count(*) FROM visits GROUP BY 1;
SELECT date_trunc('day', day AT TIME ZONE 'Europe/London'), floor(extract(epoch FROM day) / 86400) * 86400,
  count(*) FROM visits WHERE day BETWEEN '2023-01-01T00:00:00Z' AND '2023-06-01T00:00:00Z' GROUP BY 1, 2;
SELECT count(*) FROM visits WHERE day >= TO_TIMESTAMP('2023-06-01 00:00:00.000000', 'YYYY-MM-DD
  HH24:MI:SS.US') AND day <@ daterange('2023-01-01', '2024-06-01') AND (day, day + 3) OVERLAPS (date
  '2023-08-01', date '2024-01-01');
SELECT count(*) FROM visits WHERE dx SIMILAR TO '(A|B)[1-3]' AND age BETWEEN SYMMETRIC 70 AND 20 AND 'north'
  IN (region, clinic);
SELECT count(*) FROM visits WHERE numrange(100, 300) @> cost AND num_nonnulls(lab, age, dx) >= 2;
SELECT count(*) FROM visits WHERE pid % 10 = 3 AND abs(hashtext(pid::text)) % 2 = 0 AND md5(pid::text) < 'c';
SELECT count(*) FROM (SELECT DISTINCT * FROM visits) d;
SELECT count(*) FROM (SELECT * FROM visits ORDER BY day) d;
SELECT count(*) FROM (SELECT * FROM visits OFFSET 0) d;
SELECT count(*) FROM (SELECT * FROM visits LIMIT ALL) d;
SELECT count(*) FROM (SELECT *, row_number() OVER () rn FROM visits) d;
SELECT sex, count(*) FROM (SELECT *, lag(day) OVER (PARTITION BY pid ORDER BY day) unused FROM visits) d GROUP
  BY 1;
SELECT EXISTS (SELECT 1 FROM visits WHERE dx = 'A1');
SELECT EXISTS (SELECT * FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1'));
SELECT 1 WHERE 'A1' IN (SELECT dx FROM visits);
SELECT json_object_agg(region, n ORDER BY region) FROM (SELECT region, count(*) n FROM visits WHERE region IS
  NOT NULL GROUP BY 1) r;
SELECT json_build_object('n', count(*), 'c', sum(cost))::text FROM visits;
SELECT region, count(*), (SELECT count(*) FROM visits o WHERE o.region = v.region AND smoker) FROM visits v
  GROUP BY 1;
SELECT region, count(*) * 100.0 / (SELECT count(*) FROM visits) FROM visits GROUP BY 1;
SELECT region, year, sum(count(*)) OVER (PARTITION BY region ORDER BY year), lag(sum(cost)) OVER (PARTITION BY
  region ORDER BY year) FROM visits GROUP BY 1, 2;
SELECT r.region, t.* FROM (SELECT DISTINCT region FROM visits) r, LATERAL (SELECT dx, count(*) FROM visits v
  WHERE v.region = r.region GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2) t;
SELECT * FROM (SELECT dx, day, sum(cost) s FROM visits GROUP BY 1, 2) q ORDER BY s DESC NULLS LAST, 1, 2 LIMIT
  5;
SELECT * FROM (SELECT dx, day, sum(cost) s, count(*) n FROM visits GROUP BY 1, 2) q WHERE n > 1 ORDER BY s
  DESC NULLS LAST, 1, 2 LIMIT 5;
SELECT * FROM (SELECT dx, day, rank() OVER (ORDER BY sum(cost) DESC NULLS LAST) r FROM visits GROUP BY 1, 2) q
  WHERE r <= 5;
SELECT dx, day FROM (SELECT *, RANK() OVER (ORDER BY n DESC) q01 FROM (SELECT dx, day, count(*) n FROM visits
  GROUP BY 1, 2) a) b WHERE q01 <= 3;
SELECT dx, day FROM visits GROUP BY 1, 2 ORDER BY -count(*), 1, 2 LIMIT 5;
SELECT dx, day, count(*)::int n FROM visits GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 5;
WITH t AS (SELECT dx, day, count(*) n FROM visits GROUP BY 1, 2) SELECT * FROM t ORDER BY n DESC, 1, 2 LIMIT 5
  OFFSET 2;
SELECT * FROM visits WHERE 0 = 1;
SELECT region, count(*) FROM visits GROUP BY region COLLATE "C", region;
SELECT "t0"."region", SUM(1) AS "cnt", SUM(CAST(1 AS BIGINT)), MIN(1) FROM "visits" "t0" GROUP BY 1 HAVING
  (COUNT(1) > 0);
SELECT (CASE WHEN smoker THEN 1 WHEN NOT smoker THEN 0 ELSE NULL END), sum(cost) FROM visits GROUP BY 1;
SELECT v.region, sum(cost), min(t0.m) FROM visits v INNER JOIN (SELECT region, avg(cost) m FROM visits GROUP
  BY 1) t0 ON (v.region IS NOT DISTINCT FROM t0.region) GROUP BY 1;
SELECT t1.region, avg(t0.m) FROM (SELECT region, pid FROM visits GROUP BY 1, 2) t1 INNER JOIN (SELECT pid,
  sum(cost) m FROM visits GROUP BY 1) t0 ON (t1.pid IS NOT DISTINCT FROM t0.pid) GROUP BY 1;
SELECT t0.n, count(DISTINCT v.pid) FROM visits v INNER JOIN (SELECT pid, count(*) n FROM visits GROUP BY 1) t0
  ON (v.pid IS NOT DISTINCT FROM t0.pid) GROUP BY 1;
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM visits r WHERE (v.pid = r.pid OR (v.pid IS NULL AND
  r.pid IS NULL)) AND dx = 'A1');
select count(distinct("rows"."dx")) + max(case when "rows"."dx" is null then 1 else 0 end) from (select
  "_"."dx" from "visits" "_" where "_"."sex" = 'F' and "_"."sex" is not null) "rows";
SELECT COALESCE(CAST(SUM(DISTINCT (CAST(FLOOR(COALESCE(cost, 0) * (1000000 * 1.0)) AS DECIMAL(65, 0))) + pid)
  AS DOUBLE PRECISION), 0) FROM visits;
SELECT round(avg(cost), 1) s FROM visits GROUP BY dx, day ORDER BY s DESC NULLS LAST LIMIT 5;
SELECT dx, day FROM visits GROUP BY 1, 2 HAVING 2 <= count(*) AND count(*) > 1.0 ORDER BY count(*) DESC, 1, 2
  LIMIT 5;
SELECT sex, sum(big::numeric * minutes), avg(cost * big) FROM visits GROUP BY 1;
SELECT count(*) FROM visits JOIN (VALUES (1), (10)) d (n) ON dose::int = n WHERE dose <> 'none';
SELECT count(*) FROM visits JOIN codes ON dx || NULL = code;
SELECT count(*) FROM visits WHERE big IN (SELECT big FROM visits WHERE dx = 'A1' AND smoker) OR -big NOT IN
  (SELECT -big FROM visits WHERE dx = 'B1' AND big < 0 AND smoker);
SELECT category, avg(n) FROM (SELECT pid, category, count(*) n FROM visits JOIN keyed ON dx = code GROUP BY 1,
  2) p GROUP BY 1;
SELECT category, sum(n) FROM (SELECT pid, dx, count(*) n FROM visits GROUP BY 1, 2) p JOIN codes ON dx = code
  GROUP BY 1;
WITH list AS (SELECT code FROM codes WHERE weight > 1) SELECT count(*) FROM visits WHERE dx IN (TABLE list)
  AND pid IN (SELECT pid FROM visits JOIN list ON dx = code WHERE smoker);
EXECUTE ranked (1);
SELECT sex a, sex b, count(*) FROM visits GROUP BY CUBE (1, 2);
SELECT label, count(*), count(DISTINCT pid) FROM visits JOIN (VALUES ('low', 0, 100), ('high', 100, 1000)) b
  (label, lo, hi) ON cost >= lo AND cost < hi GROUP BY 1;
SELECT m, count(DISTINCT pid) FROM generate_series(date '2023-01-01', '2023-06-01', '1 month') m JOIN visits
  ON day >= m AND day < m + interval '3 months' GROUP BY 1;
SELECT code, sex, count(DISTINCT pid), stddev(cost * weight) FROM visits JOIN keyed ON dx >= code AND weight > 1
  GROUP BY code, ROLLUP (sex) ORDER BY 3 DESC, 1, 2 LIMIT 4;
SELECT code, count(DISTINCT pid) FROM visits JOIN keyed ON dx >= code AND weight > 100 GROUP BY 1;
SELECT count(*) FROM visits WHERE pid = ANY (ARRAY(SELECT pid FROM visits WHERE dx = 'A1'));
SELECT n, count(*) FROM (SELECT pid, count(*) n FROM (SELECT DISTINCT pid, dx FROM visits) d GROUP BY 1) p
  GROUP BY 1;
SELECT n, count(*) FROM (SELECT pid, count(*) n FROM (SELECT pid, year FROM visits GROUP BY 1, 2) d GROUP BY
  1) p GROUP BY 1;
SELECT year, count(DISTINCT pid), avg(mean), sum(labs), max(huge) FROM (SELECT pid, year, avg(cost) mean,
  sum(lab) labs, sum(big) huge FROM visits WHERE pid IN (SELECT pid FROM visits WHERE smoker) GROUP BY 1, 2) p GROUP BY 1;
SELECT DISTINCT count(*) OVER (PARTITION BY pid) FROM visits ORDER BY 1 LIMIT 5;
SELECT DISTINCT first_value(dx) OVER (PARTITION BY pid ORDER BY day, dx) FROM visits;
