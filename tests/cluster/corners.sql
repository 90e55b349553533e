-- streams outer columns
SELECT count(*) FROM t WHERE pid IN (SELECT pid FROM (SELECT pid AS other FROM t WHERE region = 'south') s);
SELECT count(*) FROM t a WHERE pid NOT IN (SELECT a.pid FROM t b WHERE region = 'south');
SELECT count(*) FROM t a WHERE pid = ANY (ARRAY(SELECT a.pid FROM t b WHERE region = 'south'));
SELECT count(*) FROM t a WHERE pid IN (SELECT a.pid FROM t b GROUP BY a.pid HAVING count(*) > 2);
SELECT count(*) FROM t a WHERE pid IN (SELECT b.pid FROM t b WHERE days > 3 UNION SELECT a.pid FROM t b WHERE days = 0);
SELECT count(*) FROM t a WHERE pid IN (SELECT pid FROM (SELECT pid, count(*) OVER (PARTITION BY a.pid) n FROM t) w WHERE n > 2);
SELECT l.* FROM (VALUES ('cheap', 0, 5), ('dear', 5, 50)) b(label, lo, hi), LATERAL (SELECT b.label, b.label || '!',
  count(*) FROM t WHERE cost BETWEEN lo AND hi GROUP BY ROLLUP (b.label)) l;
-- outer keys
SELECT l.* FROM (VALUES ('cheap', 0, 5)) b(label, lo, hi),
  LATERAL (SELECT b.label, count(*) FROM t WHERE cost BETWEEN lo AND hi GROUP BY ROLLUP (b.label)) l;
SELECT l.* FROM mine m, LATERAL (SELECT m.n, t.region, grouping(t.region), count(*) FROM t GROUP BY CUBE (m.n, t.region)) l;
-- streams ordered aggregates
SELECT pid, any_value(cost ORDER BY seen DESC) FROM t GROUP BY pid;
SELECT any_value(DISTINCT region ORDER BY region DESC) FROM t;
SELECT sum(c) FROM (SELECT any_value(cost ORDER BY seen DESC) c FROM t GROUP BY pid) p;
SELECT sum(c) FROM (SELECT sum(cost ORDER BY 1 / days) c FROM t GROUP BY pid) p;
SELECT any_value(cost) FROM (SELECT * FROM t ORDER BY seen DESC) s;
SELECT sum(c) FROM (SELECT any_value(cost) OVER (PARTITION BY pid ORDER BY seen DESC
  ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) c FROM t) w;
-- idle orders
SELECT sum(cost ORDER BY 1 / days) FROM t;
SELECT sum(cost ORDER BY 1 / days), max(DISTINCT -cost ORDER BY -cost) FROM t WHERE days > 0;
SELECT avg(cost ORDER BY region::integer) FROM t;
SELECT sum(cost ORDER BY seen), min(cost ORDER BY days), count(DISTINCT region ORDER BY region DESC) FROM t;
-- equal values that differ
SELECT count(*) FROM (SELECT min(age(seen, born)) a FROM t GROUP BY pid) p WHERE extract(year FROM a) >= 18;
SELECT pid, age(seen, born), count(*) FROM t GROUP BY 1, 2;
SELECT pid, max(age(seen, born)), mode() WITHIN GROUP (ORDER BY age(seen, born)),
  percentile_disc(0.5) WITHIN GROUP (ORDER BY age(seen, born)) FROM t GROUP BY 1;
SELECT count(DISTINCT age(seen, born)), count(DISTINCT region COLLATE pg_temp.blind) FROM t;
SELECT pid, region COLLATE pg_temp.blind, min(region COLLATE pg_temp.blind) FROM t GROUP BY 1, 2;
SELECT count(*) FROM t GROUP BY region COLLATE pg_temp.blind;
SELECT pid, min(age(seen, born)) FROM t GROUP BY 1 ORDER BY 2, 1 DESC LIMIT 1;
SELECT pid, min(age(seen, born)) FROM t GROUP BY 1 ORDER BY 2, 1 LIMIT 1;
SELECT pid, max(greatest(age(seen, born), interval '18 years' * days)::text) FROM t GROUP BY 1;
SELECT pid, (cost - cost) / (days + 1) ^ (pid * 9)::numeric, count(*) FROM t GROUP BY 1, 2 HAVING pid > 1;
SELECT pid, 0 / (cost * 10 ^ (2 * pid)::numeric)::numeric(30), count(*) FROM t GROUP BY 1, 2 HAVING pid > 1;
SELECT pid, (cost - cost) / (pid * pid * 2000), count(*) FROM t GROUP BY 1, 2;
SELECT pid, mode() WITHIN GROUP (ORDER BY CASE WHEN days > 2 THEN 2 ELSE cost END) FROM t WHERE pid > 1 GROUP BY 1;
SELECT z::text, count(*) FROM (SELECT avg(-(days * 0)::float8) z FROM t GROUP BY pid) p GROUP BY 1;
SELECT sum(-(days * 0)::float8), avg(-(days * 0)::float8) FROM t;
SELECT count(*) FROM t WHERE region LIKE ANY (SELECT (region COLLATE pg_temp.blind) COLLATE "C" FROM t);
-- streams equal values that differ
SELECT pid, age(seen, born) FROM t ORDER BY 2 LIMIT 2;
SELECT pid, region COLLATE pg_temp.blind FROM t ORDER BY 2, 1 LIMIT 5;
-- streams with
WITH RECURSIVE x(n) AS (SELECT 1::bigint UNION (
  WITH z AS (SELECT n FROM x JOIN t ON pid = n) SELECT a.n + 1 FROM z a JOIN z b USING (n))) SELECT * FROM x;
WITH s AS MATERIALIZED (SELECT i FROM many TABLESAMPLE BERNOULLI (50) JOIN t ON pid = 2)
  SELECT (SELECT sum(i) FROM s) = (SELECT sum(i) FROM s);
WITH s AS MATERIALIZED (SELECT i FROM many TABLESAMPLE BERNOULLI (50))
  SELECT count(DISTINCT (SELECT sum(i) FROM s WHERE i > -pid)) FROM t;
WITH s AS MATERIALIZED (SELECT word FROM texts WHERE word SIMILAR TO '\d+' AND lower(upper(lower(word))) <> '')
  SELECT count(*) FROM s, t WHERE word::integer > 0;
WITH s AS MATERIALIZED (SELECT * FROM t WHERE md5(days || region) <> md5('0south'))
  SELECT pid FROM s WHERE 10 / days > 2;
-- with
WITH s AS MATERIALIZED (SELECT * FROM t WHERE md5(days || region) <> md5('0south'))
  SELECT count(*) FROM s WHERE 10 / days > 2;
SELECT count(*) FROM (SELECT * FROM t WHERE md5(days || region) <> md5('0south') OFFSET 0) s WHERE 10 / days > 2;
-- volatile subqueries
SELECT bool_and(cost + (SELECT random()) = cost + (SELECT random())) FROM t;
SELECT sum(cost + (SELECT random())) = sum(cost + (SELECT random())) FROM t;
SELECT bool_and(r = r) FROM (SELECT cost + (SELECT random()) r FROM t) s;
-- domains
SELECT sum(cost::pg_temp.above_zero) FROM t;
SELECT sum(cost::pg_temp.above_zero) FROM t WHERE cost > 0;
SELECT count(*) FROM t WHERE cost > (-1)::pg_temp.above_zero;
SELECT count(days::pg_temp.above_zero) FROM t GROUP BY region;
-- infinite dates
SELECT avg(coalesce(ended, 'infinity') - seen) FROM t;
SELECT avg(coalesce(ended, 'infinity') - seen) FROM t WHERE ended IS NOT NULL;
SELECT max(coalesce(ended, 'infinity') - 30), min(coalesce(ended, '-infinity') + days) FROM t;
SELECT sum(e - s) FROM (SELECT max(coalesce(ended, 'infinity')) e, min(seen) s FROM t GROUP BY pid) p;
SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.pid = a.pid AND b.seen >= a.seen::timestamp
  AND b.seen <= coalesce(a.ended, 'infinity'));
SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.pid = a.pid
  AND coalesce(b.ended, 'infinity') BETWEEN a.seen AND a.seen + interval '60 days');
SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.pid = a.pid AND coalesce(a.ended, 'infinity') - b.seen > 30);
SELECT count(*) FROM t WHERE coalesce(ended, '5000000-01-01') > seen + interval '1 month';
-- excluded facts
SELECT avg(r) FROM (SELECT pid, sum(cost / days) r FROM t GROUP BY pid) p WHERE pid = 1;
SELECT avg(r) FROM (SELECT pid, sum(cost / days) r FROM t GROUP BY pid) p;
SELECT avg(r) FROM (SELECT pid, max(10 / days) r FROM t GROUP BY pid HAVING sum(10 / days) > 0) p WHERE pid <> 2;
SELECT avg(r) FROM (SELECT pid, region, sum(10 / days) r FROM t GROUP BY 1, 2) p WHERE region = 'north';
SELECT avg(r) FROM (SELECT pid, region, sum(10 / days) r FROM t GROUP BY 1, 2) p WHERE pid = 1;
SELECT sum((SELECT sum(ln(cost)) FROM t b WHERE b.pid = a.pid)) FROM t a WHERE region = 'east';
SELECT sum(r) FROM (SELECT pid, sum(10 / days) OVER (PARTITION BY pid) r FROM t) w WHERE pid = 1;
SELECT count(*) FROM t JOIN (SELECT pid, sum(10 / days) r FROM t GROUP BY 1) p USING (pid) WHERE t.pid = 1 AND r > 0;
SELECT (SELECT r FROM (SELECT region, sum(10 / days) r FROM t GROUP BY 1) g WHERE g.region = m.region)
  FROM mine m WHERE region = 'east';
SELECT region FROM (SELECT region, sum(10 / days) r FROM t GROUP BY 1 HAVING count(*) > 1) g;
-- unreached parts
SELECT sum(CASE WHEN cost > 1000 THEN (SELECT generate_series(1, 2)) ELSE 0 END) FROM t;
SELECT sum(CASE WHEN cost > 10 THEN (SELECT generate_series(1, 2)) ELSE 0 END) FROM t;
SELECT sum(CASE WHEN cost > 10 THEN (SELECT generate_series(2, 2)) ELSE 0 END) FROM t;
SELECT sum(coalesce(days, 1 / (SELECT 0))), count(*) FILTER (WHERE pid > 0 OR days > pg_temp.broken()) FROM t;
SELECT sum(days + (SELECT n FROM mine)) FROM t WHERE region = 'west';
SELECT sum(days + (SELECT n FROM mine)) FILTER (WHERE days < 0) FROM t;
SELECT sum(s) FROM (SELECT sum(CASE days WHEN 9 THEN pg_temp.broken() ELSE 1 END) s FROM t GROUP BY pid) p;
SELECT sum(CASE WHEN n > 0 THEN (SELECT n FROM mine) ELSE days END) FROM t JOIN mine USING (region);
SELECT count(*) FROM t WHERE days > 9 AND pid IN (SELECT word::integer FROM texts);
-- streams unreached parts
SELECT pid FROM t WHERE CASE WHEN cost > 1000 THEN days = (SELECT generate_series(1, 2)) ELSE true END;
-- own tables
DELETE FROM mine WHERE region IN (SELECT region FROM t WHERE cost < 0) RETURNING *;
DELETE FROM mine WHERE EXISTS (SELECT FROM t WHERE t.region = mine.region AND cost < 0) RETURNING *;
UPDATE mine SET n = g.n FROM (SELECT region, count(*) n FROM t GROUP BY 1) g WHERE g.region = mine.region RETURNING *;
MERGE INTO mine USING (SELECT region, count(*) n FROM t GROUP BY 1) g ON g.region = mine.region
  WHEN MATCHED THEN UPDATE SET n = g.n WHEN NOT MATCHED THEN INSERT VALUES (g.region, g.n) RETURNING mine.*;
SELECT * FROM mine WHERE region IN (SELECT region FROM t WHERE cost < 0) FOR UPDATE;
SELECT * FROM mine LEFT JOIN (SELECT region, sum(cost) FROM t WHERE cost < 0 GROUP BY 1) g USING (region) FOR SHARE OF mine;
-- found at random
SELECT DISTINCT cost - days::pg_temp.counted, days::pg_temp.counted::bigint FROM t;
SELECT max(DISTINCT CASE WHEN days > 1 THEN region END) FROM t GROUP BY pid HAVING count(DISTINCT CASE WHEN days > 1 THEN seen END) > 0;
SELECT FROM t JOIN mine m ON (NULL::numeric <> 1.0) <> (m.n = 1) GROUP BY GROUPING SETS ((), (m.region));
SELECT count(*) FROM t WHERE 10 / days > 0 AND days > (SELECT n FROM mine WHERE region = 'west');
SELECT count(*) FROM t a WHERE region NOT IN (SELECT (-1)::pg_temp.above_zero::text FROM t b WHERE b.pid = a.pid AND days > 9);
-- streams found at random
SELECT string_agg('x', '') FROM t JOIN (SELECT pid FROM t GROUP BY pid) p USING (pid) GROUP BY ROLLUP (cost);
SELECT pid FROM (SELECT DISTINCT ON (pid) * FROM (SELECT * FROM t ORDER BY pid, seen DESC) s) f WHERE cost = 20;
SELECT count(*), currval('pg_temp.counter') FROM (SELECT nextval('pg_temp.counter') FROM t) s;
SELECT 10::numeric / 3 FROM t GROUP BY ROLLUP (10::numeric);

-- A joined table's numerics of several scales are sorted by value
SELECT w FROM (VALUES (-1), (10), (1.5), (2.0)) k (w), t GROUP BY 1 ORDER BY 1 LIMIT 3;

-- streams: a key from a joined table splits a participant's group, though nothing reads it
SELECT count(*) FROM (SELECT DISTINCT pid, v FROM t JOIN (VALUES (1), (18)) x (v) ON true) s;
SELECT count(*) FROM (SELECT DISTINCT pid, v FROM t JOIN (VALUES (1), (1), (18)) x (v) ON true) s;
SELECT count(*) FROM (SELECT pid FROM t JOIN (VALUES (1, 'a'), (1, 'b'), (1, 'b'), (2, 'a')) x (id, v) ON id = pid GROUP BY pid, v) s;
SELECT count(*) FROM (SELECT DISTINCT pid, v FROM t LEFT JOIN (VALUES (1, 'a'), (1, 'b')) x (id, v) ON id = pid) s;
SELECT count(*) FROM (SELECT DISTINCT ON (pid, v) pid FROM t JOIN (VALUES (1), (18)) x (v) ON true ORDER BY pid, v, seen) s;
