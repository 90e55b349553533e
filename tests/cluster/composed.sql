-- Statements over the tables of composed_sql, each under its name. A name that ends in
-- "on the nodes" must also leave nothing to PostgreSQL.

-- a look-up beside a self-join, on the nodes
SELECT a.code, b.day, count(DISTINCT pid) FROM @placed a JOIN @visits b USING (pid) GROUP BY 1, 2;

-- an own table beside a self-join, on the nodes
SELECT DISTINCT a.cost, b.code
FROM (SELECT v.pid, p.cost FROM @visits v LEFT JOIN @people p USING (code)) a JOIN @visits b USING (pid);

-- a condition on the other side's look-up, on the nodes
SELECT b.code, max(b.cost) FROM @placed a JOIN @visits b USING (pid) WHERE a.code IS NOT NULL GROUP BY 1;

-- a look-up by a key from each side
SELECT DISTINCT a.pid, c.cost FROM @visits a JOIN @visits b USING (pid)
LEFT JOIN (VALUES (true, false, 1), (true, true, 2)) c (x, y, cost) ON x = (a.cost > 4) AND y = (b.cost > 4);

-- the next visit after each, on the nodes
SELECT code, count(*) FROM (
  SELECT b.code, row_number() OVER (PARTITION BY a.pid, a.day ORDER BY b.day) n
  FROM @visits a JOIN @visits b ON b.pid = a.pid AND b.day > a.day) t WHERE n = 1 GROUP BY 1;

-- a rank by the other side, on the nodes
SELECT max(cost), count(DISTINCT (cost, day)) FROM (
  SELECT a.cost, a.day, rank() OVER (PARTITION BY a.pid ORDER BY b.day) n
  FROM @visits a JOIN @visits b ON b.pid = a.pid AND b.day > a.day) t WHERE cost > 0 AND n = 1;

-- DISTINCT by the other side, on the nodes
SELECT count(*) FROM (SELECT DISTINCT pid, code FROM @pairs WHERE day IS NOT NULL) t;

-- DISTINCT by an optional side, on the nodes
SELECT count(*) FROM (SELECT DISTINCT a.pid, b.code FROM @visits a LEFT JOIN @visits b USING (pid)) t;

-- DISTINCT by a count within a list's dates
SELECT count(*) FROM (
  SELECT DISTINCT v.pid, (SELECT count(*) FROM @visits f WHERE f.pid = v.pid AND f.day >= e.day)
  FROM @visits v JOIN @episodes e USING (pid)) t;

-- two subqueries of one side's column, on the nodes
SELECT DISTINCT a.code, (SELECT count(*) FROM @visits x WHERE x.pid = b.pid AND x.day > b.day)
FROM @visits a JOIN @visits b USING (pid)
WHERE NOT EXISTS (SELECT FROM @visits x WHERE x.pid = b.pid AND x.day < b.day);

-- a union after a full join, on the nodes
SELECT count(DISTINCT pid) FROM (
  SELECT pid FROM (SELECT DISTINCT pid FROM @visits WHERE pid = '1') a
  FULL JOIN (SELECT DISTINCT pid FROM @visits WHERE pid = '2') b USING (pid)
  UNION SELECT pid FROM @visits) u;

-- a union after a left join, on the nodes
SELECT max(pid) FROM (
  SELECT coalesce(b.pid, a.pid) pid FROM @visits a LEFT JOIN @visits b ON b.pid = a.pid AND b.day > a.day
  UNION SELECT pid FROM @visits) u;

-- either of two ids
SELECT count(*) FROM @visits c LEFT JOIN @visits b ON b.pid = c.pid AND b.cost > 4
JOIN @visits a ON c.pid = coalesce(b.pid, a.pid);

-- either of two ids that are tied, on the nodes
SELECT count(*) FROM @visits a LEFT JOIN @visits b ON b.pid = a.pid AND b.cost > 4
JOIN @visits c ON c.pid = coalesce(b.pid, a.pid);

-- a union of two outer ids
SELECT count(*) FROM @visits a, @visits b, LATERAL (SELECT a.pid UNION ALL SELECT b.pid) u WHERE u.pid = b.pid;

-- branches of two outer participants
SELECT count(*) FROM @visits a, @visits b, LATERAL (
  SELECT pid FROM @visits WHERE pid = a.pid UNION ALL SELECT pid FROM @visits WHERE pid = b.pid) u
WHERE u.pid = b.pid;

-- a join of two outer participants
SELECT count(*) FROM @visits a, @visits b, LATERAL (
  SELECT c.pid FROM @visits c, @visits d WHERE c.pid = a.pid AND d.pid = b.pid) l WHERE l.pid = a.pid;

-- a join of two outer codes
SELECT count(DISTINCT a.cost * 10 + b.cost) FROM @visits a, @visits b, LATERAL (
  SELECT c.code FROM @visits c, @visits d WHERE c.code = a.code AND d.code = b.code) l WHERE l.code = a.code;

-- a rank over a partly correlated union
SELECT a.pid, r.place FROM @visits a, LATERAL (
  SELECT pid, rank() OVER (ORDER BY cost) place
  FROM (SELECT * FROM @visits WHERE pid = a.pid UNION ALL SELECT * FROM @visits WHERE code = 'a') u) r
WHERE r.pid = a.pid;

-- a rank over rows that a correlated subquery has chosen
SELECT a.pid, r.place FROM @visits a, LATERAL (
  SELECT pid, rank() OVER (ORDER BY cost) place FROM @visits b
  WHERE EXISTS (SELECT FROM @visits c WHERE c.pid = a.pid AND c.day = b.day)) r
WHERE r.pid = a.pid;

-- a list's unmatched rows inside a row
SELECT l.code, count(DISTINCT (pid, day)), max(ARRAY[pid::text, day::text])
FROM (VALUES ('a'), ('z')) l (code) LEFT JOIN @visits USING (code) GROUP BY 1;

-- a digest of the id
SELECT pid FROM @visits GROUP BY pid ORDER BY md5(pid::text) LIMIT 3;

-- a digest of the id and a salt
SELECT pid FROM @visits ORDER BY md5(pid || 'salt') LIMIT 5;

-- a digest of two columns
SELECT pid, cost FROM @visits ORDER BY md5(pid::text || cost::text) LIMIT 5;

-- the first row of a sorted subquery, on the nodes
SELECT DISTINCT code, (
  SELECT cost FROM (SELECT code, cost FROM @visits ORDER BY day DESC, cost) n WHERE n.code = v.code LIMIT 1)
FROM @visits v;

-- the first row of a sorted subquery inside another, on the nodes
SELECT DISTINCT code, (
  SELECT cost FROM (SELECT code, cost FROM (SELECT * FROM @visits ORDER BY cost > 4, day DESC, cost) s) n
  WHERE n.code = v.code LIMIT 1)
FROM @visits v;

-- ties that a sorted subquery breaks, on the nodes
SELECT DISTINCT code, (
  SELECT cost FROM (SELECT *, cost > 2 dear FROM @visits ORDER BY dear DESC, cost DESC) n
  WHERE n.code = v.code ORDER BY dear DESC LIMIT 1)
FROM @visits v;

-- any value of a sorted subquery
SELECT DISTINCT code, (
  SELECT any_value(cost) FROM (SELECT * FROM @visits ORDER BY cost DESC) n WHERE n.code = v.code)
FROM @visits v;

-- the first of two branches
SELECT DISTINCT code, (
  SELECT cost FROM (SELECT code, max(cost) cost FROM @labs GROUP BY 1
                    UNION ALL SELECT code, -1 FROM @visits) n WHERE n.code = v.code LIMIT 1)
FROM @visits v;

-- three exchanges, the first of a constant
SELECT code, count(*), count(DISTINCT pid) FROM (
  SELECT 'all' AS code, pid FROM @visits
  UNION ALL SELECT code, v.pid FROM @visits v JOIN @labs l USING (code)) u GROUP BY 1;

-- three exchanges of computed keys
SELECT k, count(*), count(DISTINCT pid) FROM (
  SELECT upper(code) k, pid FROM @visits
  UNION ALL SELECT k, a.pid FROM (SELECT translate(code, 'ab', 'ee') k, pid FROM @visits) a
  JOIN (SELECT lower(code) k FROM @visits) b USING (k)) u GROUP BY 1;

-- a running total in the first row, on the nodes
SELECT running, count(other) FROM (
  SELECT row_number() OVER w n, count(*) OVER (w ROWS UNBOUNDED PRECEDING) running,
         count(*) OVER (PARTITION BY pid ORDER BY code DESC) other
  FROM @visits WINDOW w AS (PARTITION BY pid ORDER BY cost > 100)) t WHERE n = 1 GROUP BY 1;

-- two totals of one choice among ties, on the nodes
SELECT DISTINCT t.paid + t.owed FROM @visits v, LATERAL (
  SELECT sum(paid) paid, sum(owed) owed
  FROM (SELECT DISTINCT ON (pid) pid, cost paid, -cost owed FROM @visits WHERE cost > 0) f
  WHERE (f.pid > '3') = (v.pid > '3')) t;

-- a count of first rows by another key, on the nodes
SELECT v.code, sum((
  SELECT count(*) FROM (SELECT DISTINCT ON (pid) * FROM @visits ORDER BY pid, day) f WHERE f.code = v.code))
FROM @visits v GROUP BY 1;

-- first values of two windows that sort alike, on the nodes
SELECT paid + owed, count(*) FROM (
  SELECT first_value(cost) OVER w paid,
         first_value(-cost) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) owed
  FROM @visits WHERE cost > 0 WINDOW w AS (PARTITION BY pid ORDER BY cost > 100)) t GROUP BY 1;

-- pairs against a list that has a NULL id
SELECT (pid, lower(code)) IN (SELECT pid, code FROM @episodes), count(*) FROM @visits GROUP BY 1;

-- tiles below a later exchange
WITH numbered AS (
  SELECT translate(code, 'ab', 'zy') code, count(*) OVER (PARTITION BY translate(code, 'ab', 'zy') ORDER BY day) n
  FROM @visits),
tiled AS (SELECT code, ntile(4) OVER (ORDER BY n > 100) tile FROM numbered)
SELECT tile, count(*), count(b.code) >= 0 FROM tiled t
LEFT JOIN (SELECT code, row_number() OVER (PARTITION BY code) n FROM @visits) b ON b.code = t.code AND b.n % 100 = 2
GROUP BY 1;

-- the highest double of a union by another key, on the nodes
SELECT count(*) FROM @visits a WHERE cost = (
  SELECT max(cost::float8) FROM (TABLE @visits UNION ALL TABLE @visits) b WHERE b.code = a.code);

-- the least of joined first rows by another key, on the nodes
SELECT count(*) FROM @visits a WHERE cost = (
  SELECT b.cost FROM (SELECT DISTINCT ON (pid) * FROM @visits ORDER BY pid, cost, code) b
  JOIN @visits USING (pid) WHERE b.code = a.code ORDER BY 1 LIMIT 1);

-- any name of a listed code, on the nodes
SELECT id, any_value(name), count(DISTINCT pid) FROM (VALUES ('a', 'North'), ('b', 'South')) c (id, name),
LATERAL (SELECT * FROM @visits WHERE code = id) v GROUP BY id;

-- a look-up in order of its own key, on the nodes
SELECT DISTINCT code, (
  SELECT cost FROM (SELECT * FROM @visits ORDER BY cost DESC) s WHERE s.code = v.code ORDER BY code LIMIT 1)
FROM @visits v;

-- a look-up in order of its participant, on the nodes
SELECT sum((
  SELECT cost FROM (SELECT *, cost > 2 dear FROM @visits ORDER BY dear, cost DESC) s
  WHERE s.pid = v.pid ORDER BY pid, dear LIMIT 1))
FROM @visits v;

-- first values of windows that differ by the id, on the nodes
SELECT paid + owed, count(*) FROM (
  SELECT first_value(cost) OVER (PARTITION BY pid ORDER BY cost > 100) paid,
         first_value(-cost) OVER (PARTITION BY pid ORDER BY pid, cost > 100) owed
  FROM @visits WHERE cost > 0) t GROUP BY 1;

-- a first row and its lag, in windows that differ by the id, on the nodes
SELECT count(before), count(r) FROM (
  SELECT row_number() OVER (PARTITION BY pid ORDER BY cost > 100) n, rank() OVER (PARTITION BY pid ORDER BY cost) r,
         lag(cost) OVER (PARTITION BY pid ORDER BY pid, cost > 100) before
  FROM @visits) t WHERE n = 1 AND r > 0;

-- the first of each participant's sorted groups
SELECT code, count(*) FROM (
  SELECT DISTINCT ON (pid) * FROM (
    SELECT pid, code, count(*) n FROM @visits GROUP BY 1, 2 ORDER BY pid, n DESC, code) s ORDER BY pid) t
GROUP BY 1;

-- an optional side that alone names the outer participant, on the nodes
SELECT count(l.cost) FROM @visits a JOIN LATERAL (
  SELECT r.pid, o.cost FROM @visits r LEFT JOIN (SELECT * FROM @visits WHERE pid = a.pid) o USING (pid)) l
ON l.pid = a.pid;

-- a rank across participants whose ties the id breaks, on the nodes
SELECT max(place) FROM (SELECT dense_rank() OVER (ORDER BY cost > 4, pid) place FROM @visits) r;

-- a washout that follows each participant, on the nodes
WITH RECURSIVE r AS (
  SELECT pid, min(day) AS day, 1 AS n FROM @visits GROUP BY 1
  UNION ALL
  SELECT pid, (SELECT min(v.day) FROM @visits v WHERE v.pid = r.pid AND v.day > r.day + 1), n + 1
  FROM r WHERE day IS NOT NULL)
SELECT n, count(day), max(day) FROM r GROUP BY 1;

-- a recursion whose values need wider forms than its first rows', on the nodes
WITH RECURSIVE f AS (SELECT *, row_number() OVER (PARTITION BY pid ORDER BY day) i FROM @visits),
r AS (
  SELECT pid, i, text 'none' AS code, 1.5 AS total FROM f WHERE i = 1
  UNION ALL
  SELECT f.pid, f.i, coalesce(f.code, r.code), total + f.cost * 0.25 FROM r JOIN f ON f.pid = r.pid AND f.i = r.i + 1)
SELECT code, total::text, count(*) FROM r WHERE i > 1 OR total > 1 GROUP BY 1, 2;

-- a recursion whose text keeps growing
WITH RECURSIVE r AS (
  SELECT pid, day, code FROM @visits
  UNION ALL
  SELECT r.pid, v.day, r.code || v.code FROM r JOIN @visits v ON v.pid = r.pid AND v.day > r.day)
SELECT code, count(*) FROM r GROUP BY 1;

-- a recursion that only its reader's LIMIT ends
WITH RECURSIVE r AS (SELECT pid, 1 AS n FROM @visits UNION ALL SELECT pid, n FROM r)
SELECT n FROM r LIMIT 40;

-- a recursion that only a subquery's LIMIT ends
WITH RECURSIVE r AS (SELECT pid, 1 AS n FROM @visits UNION ALL SELECT pid, n FROM r),
kept AS MATERIALIZED (SELECT n FROM r)
SELECT sum(n) FROM (SELECT n FROM kept LIMIT 40) s;

-- a recursion that only a LIMIT around its statement ends
SELECT n FROM (
  WITH RECURSIVE r AS (SELECT pid, 1 AS n FROM @visits UNION ALL SELECT pid, n FROM r)
  SELECT n FROM r) s LIMIT 40;

-- a recursion that only an EXISTS ends
WITH RECURSIVE r AS (SELECT pid, 1 AS n FROM @visits UNION ALL SELECT pid, n + 1 FROM r)
SELECT EXISTS (SELECT FROM r WHERE n = 3);

-- a recursion that is read whole under a LIMIT, on the nodes
SELECT * FROM (
  WITH RECURSIVE r AS (SELECT pid, 1 AS n FROM @visits UNION ALL SELECT pid, n + 1 FROM r WHERE n < 3)
  SELECT n, count(*) FROM r GROUP BY 1) s LIMIT 40;

-- a recursion with UNION, of ids alone
WITH RECURSIVE r AS (SELECT pid FROM @visits UNION SELECT pid FROM r) SELECT pid FROM r;

-- a recursion from a saved cohort, whose rows are supplied to their slices
WITH RECURSIVE r AS (
  SELECT pid, day FROM @cohort
  UNION ALL
  SELECT l.pid::@id, l.day FROM r, LATERAL (
    SELECT * FROM @labs l WHERE l.pid = r.pid AND l.day > r.day ORDER BY l.day LIMIT 1) l)
SELECT count(DISTINCT code) FROM r JOIN @visits USING (pid);

-- two ranks whose sum is bounded, and a running count of the same order
SELECT pid, cost, m, n, c FROM (
  SELECT *, rank() OVER (PARTITION BY pid IS NULL ORDER BY cost DESC NULLS LAST) m,
    dense_rank() OVER (PARTITION BY code ORDER BY cost DESC NULLS LAST, day) n,
    count(*) OVER (PARTITION BY day ORDER BY cost DESC NULLS LAST) c FROM @visits) r
WHERE m + n <= 6;

-- a bounded rank, whose later rows another window counts first
SELECT pid, cost, c FROM (
  SELECT *, count(*) OVER (PARTITION BY code) c FROM (
    SELECT *, rank() OVER (ORDER BY cost) m, rank() OVER (PARTITION BY day ORDER BY cost) n
    FROM @visits) r) s
WHERE m + n <= 6;
