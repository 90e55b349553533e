SELECT sex, count(*), count(DISTINCT pid) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1')
  AND pid NOT IN (SELECT DISTINCT pid FROM visits WHERE dx = 'B2') AND smoker GROUP BY 1;
SELECT count(*) FROM visits v WHERE EXISTS (SELECT FROM visits o WHERE o.pid = v.pid AND dx = 'A1' LIMIT 1)
  OR NOT EXISTS (SELECT * FROM visits o WHERE v.pid = o.pid AND cost > 500);
SELECT pid IN (SELECT pid FROM visits WHERE dx = 'A1'), count(*),
  sum(cost) FILTER (WHERE pid <> ALL (SELECT pid FROM women WHERE doubled > 1700)) FROM visits GROUP BY 1;
SELECT count(*) FROM visits a WHERE EXISTS (SELECT FROM visits b WHERE b.pid = a.pid AND dx = 'A1'
  AND NOT EXISTS (SELECT FROM visits c WHERE c.pid = b.pid AND c.dx = 'B1' AND c.day < b.day));
SELECT count(*) FROM visits a WHERE EXISTS (SELECT FROM visits b WHERE b.pid = a.pid AND a.day + 30 <= b.day);
SELECT count(*) FROM visits a WHERE day = (SELECT min(day) FROM visits b WHERE b.pid = a.pid);
SELECT count(*) FROM visits a WHERE (SELECT count(*) FROM visits b WHERE b.pid = a.pid AND smoker) < 2;
SELECT count(*) FROM visits a
  WHERE EXISTS (SELECT FROM visits b WHERE b.pid = a.pid GROUP BY b.pid HAVING sum(cost) > 3000);
SELECT count(*) FROM (SELECT pid FROM visits WHERE dx = 'A1' UNION SELECT pid FROM visits WHERE dx = 'A2'
  EXCEPT (SELECT pid FROM visits WHERE smoker INTERSECT SELECT pid FROM visits WHERE age > 70)) c;
SELECT count(*) FROM visits
  WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1' UNION ALL SELECT pid FROM visits WHERE dx = 'A2');
WITH cases AS MATERIALIZED (SELECT pid FROM visits WHERE dx LIKE 'A%'),
  spared (id) AS (SELECT pid FROM visits EXCEPT SELECT pid FROM cases)
  SELECT (SELECT count(DISTINCT pid) FROM cases), (SELECT count(*) FROM spared),
  (SELECT sum(cost) FROM visits JOIN spared ON id = pid);
SELECT count(*) FROM (SELECT DISTINCT pid FROM visits WHERE smoker) p;
SELECT n, count(*) FROM (SELECT count(*) n FROM visits WHERE smoker GROUP BY pid) p GROUP BY 1;
SELECT avg(n), max(total), min(first), percentile_cont(0.5) WITHIN GROUP (ORDER BY span), sum(kinds),
  avg(mean), max(last_dx), sum(padded), sum(labs)
  FROM (SELECT count(cost) n, sum(cost) total, min(day) first, max(day) - min(day) span, avg(cost) mean,
  count(DISTINCT dx) kinds, max(dx) last_dx, sum(coalesce(cost, 0)) padded, sum(lab) labs
  FROM visits GROUP BY pid) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid
  HAVING bool_or(dx = 'A1') AND NOT bool_or(dx = 'B1') AND avg(cost) > 300 AND avg(lab) < 150) p;
SELECT ever, never, count(*) FROM (SELECT max(CASE WHEN dx = 'A1' THEN 1 ELSE 0 END) ever,
  bool_and(dx <> 'B1') never FROM visits GROUP BY pid) p GROUP BY 1, 2;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING sum(CASE WHEN smoker THEN 1 ELSE 0 END) > 2
  AND min(CASE WHEN dx LIKE 'A%' THEN 1 ELSE 0 END) = 0 AND max(sex) = 'F' AND sum(big) > 0) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid
  HAVING min(day) FILTER (WHERE dx LIKE 'A%') < min(CASE WHEN dx LIKE 'B%' THEN day END)) p;
SELECT date_trunc('quarter', first), count(*), sum(cost) FROM visits v
  JOIN (SELECT pid, min(day) first FROM visits WHERE dx = 'A1' GROUP BY pid) f USING (pid)
  WHERE v.day BETWEEN first AND first + interval '6 months' GROUP BY 1;
SELECT c.pid IS NULL, n, count(*) FROM visits v
  LEFT JOIN (SELECT pid, count(*) n FROM visits WHERE dx = 'A1' GROUP BY 1) c ON c.pid = v.pid AND smoker
  GROUP BY 1, 2;
SELECT count(*) FROM (SELECT pid, min(day) d FROM visits WHERE dx = 'A1' GROUP BY 1) a,
  (SELECT pid, max(day) d FROM visits WHERE dx = 'B1' GROUP BY 1) b WHERE a.pid = b.pid AND a.d < b.d;
SELECT sex, count(*) FROM (SELECT DISTINCT pid, sex FROM visits WHERE smoker) p GROUP BY 1;
SELECT pid, count(*) FROM visits GROUP BY pid HAVING count(*) >= 20;
SELECT sex, count(*), avg(n) FROM (SELECT *, min(day) OVER person first, count(*) FILTER (WHERE age > 9) OVER person n
  FROM visits WHERE smoker WINDOW person AS (PARTITION BY pid)) w WHERE day = first GROUP BY 1;
SELECT 10 * a / n, count(*), sum(100 / n) FROM (SELECT count(*) FILTER (WHERE smoker) a, count(*) n
  FROM visits WHERE dx = 'A1' GROUP BY pid) p GROUP BY 1;
SELECT pid FROM visits WHERE dx = 'A1' GROUP BY 1 HAVING count(*) FILTER (WHERE smoker) / count(*) = 1;
SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1' GROUP BY 1
  HAVING 1.0 * count(*) FILTER (WHERE smoker) / count(*) > 0.4);
SELECT 100 / n, count(*) FROM visits JOIN (SELECT pid, count(*) n FROM visits WHERE dx = 'A1' GROUP BY 1) p USING (pid)
  GROUP BY 1;
SELECT pid, n FROM (SELECT pid, count(*) n FROM visits GROUP BY 1) p ORDER BY n DESC, pid LIMIT 3;
SELECT pid FROM visits WHERE dx = 'A1' INTERSECT SELECT pid FROM visits WHERE smoker ORDER BY 1 LIMIT 9;
SELECT pid FROM visits WHERE dx = 'A1' EXCEPT SELECT pid FROM visits WHERE smoker;
SELECT * FROM (SELECT pid, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1) sorted LIMIT 5;
SELECT mean::text, count(*) FROM (SELECT avg(big) mean FROM visits GROUP BY pid) p GROUP BY 1;
