SELECT count(*) FROM visits WHERE random() < 2;
SELECT count(*) FROM (SELECT pid FROM visits WHERE smoker EXCEPT ALL SELECT pid FROM visits WHERE age > 9) p;
SELECT category, sum(cost * weight), stddev(cost) FROM visits JOIN codes ON dx = code GROUP BY ROLLUP (1);
SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY pid ORDER BY day) n FROM visits) w;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING array_agg(dx) @> ARRAY['A1', 'B2']) p;
SELECT count(*) FROM (SELECT pid FROM visits GROUP BY pid HAVING 'A1' = ANY (array_agg(dx))) p;
SELECT d, count(*) FROM (SELECT (array_agg(dx ORDER BY day, cost))[1] d FROM visits GROUP BY pid) p GROUP BY 1;
SELECT count(*) FROM (SELECT *, row_number() OVER (PARTITION BY pid ORDER BY day) rn FROM visits) w WHERE rn =
  3;
SELECT avg(day - before) FROM (SELECT day, lag(day) OVER (PARTITION BY pid ORDER BY day) before FROM visits) w;
SELECT category, sum(cost * weight) FROM visits JOIN codes ON dx = code GROUP BY 1;
SELECT category, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost), stddev(cost) FROM visits JOIN (SELECT
  DISTINCT code, category FROM codes) c ON dx = code GROUP BY 1;
SELECT name, avg(value) FROM visits, LATERAL (VALUES ('lab', lab), ('minutes', minutes)) m (name, value) GROUP
  BY 1;
SELECT sex, count(gap), sum(gap), max(gap) FROM (SELECT sex, lead(day, 2) OVER (PARTITION BY pid ORDER BY day) - day
  gap FROM visits) w GROUP BY 1;
SELECT before, count(*) FROM (SELECT lag(dx, 1, 'none') OVER (PARTITION BY pid, year ORDER BY dx DESC) before FROM
  visits) w GROUP BY 1;
SELECT lower(next), count(*) FROM (SELECT region, lead(region) OVER (PARTITION BY pid ORDER BY region NULLS FIRST)
  next FROM visits) w WHERE next IS DISTINCT FROM region GROUP BY 1;
SELECT sum(r), sum(d), sum(t), sum(p), sum(c) FROM (SELECT rank() OVER w r, dense_rank() OVER w d, ntile(3) OVER w t,
  percent_rank() OVER w p, cume_dist() OVER w c FROM visits WINDOW w AS (PARTITION BY pid ORDER BY age DESC)) w;
SELECT sum(a), sum(b), count(c), max(d), sum(e) FROM (SELECT sum(cost) OVER w a, count(*) FILTER (WHERE smoker) OVER (w
  GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING) b, bool_or(smoker) OVER (w RANGE BETWEEN 10 PRECEDING AND 5 FOLLOWING
  EXCLUDE GROUP) c, min(dx) OVER w d, avg(minutes) OVER w e FROM visits WINDOW w AS (PARTITION BY pid ORDER BY age)) w;
SELECT sum(a), sum(b) FROM (SELECT count(*) OVER (PARTITION BY pid ORDER BY day RANGE '1 month 2 days' PRECEDING) a,
  sum(minutes) OVER (PARTITION BY pid ORDER BY day DESC RANGE BETWEEN '1 year' PRECEDING AND '3 days' FOLLOWING) b FROM
  visits) w;
SELECT sum(a), sum(b), sum(c) FROM (SELECT first_value(cost) OVER w a, last_value(cost) OVER w b, nth_value(cost, 2)
  OVER w c FROM visits WINDOW w AS (PARTITION BY pid ORDER BY cost ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING)) w;
SELECT count(*), sum(change) FROM (SELECT round(mean - lag(mean) OVER (PARTITION BY pid ORDER BY mean, year), 2) change
  FROM (SELECT pid, year, avg(cost) mean FROM visits GROUP BY 1, 2) y) w WHERE change > 1;
SELECT n, count(*) FROM (SELECT count(*) n FROM (SELECT pid, sum(is_new) OVER (PARTITION BY pid ORDER BY day) era FROM (
  SELECT pid, day, coalesce(day - lag(day) OVER (PARTITION BY pid ORDER BY day) > 30, true)::int is_new FROM visits WHERE
  day IS NOT NULL) a) b GROUP BY pid, era) c GROUP BY 1;
SELECT a.sex, count(*), sum(b.cost) FROM visits a JOIN visits b ON a.pid = b.pid AND b.day BETWEEN a.day + 1 AND a.day +
  interval '1 month' AND a.dx < b.clinic GROUP BY 1;
SELECT arm, n > 0, count(*), sum(total) FROM (SELECT id, arm, count(pid) n, sum(cost) total FROM arms LEFT JOIN visits ON
  pid = id AND day > since GROUP BY 1, 2) p GROUP BY 1, 2;
SELECT arm, count(*), count(DISTINCT id) FROM arms WHERE NOT EXISTS (SELECT FROM visits WHERE pid = id AND day < since -
  30) GROUP BY 1;
SELECT arm, sum((SELECT count(*) FROM visits WHERE pid = id AND day > since)), max((SELECT cost FROM visits WHERE pid = id
  AND day <= since ORDER BY day DESC, cost LIMIT 1 OFFSET 1)) FROM arms GROUP BY 1;
SELECT count(*), count(a.id), count(b.pid), count(DISTINCT coalesce(a.id, b.pid)) FROM arms a FULL JOIN (SELECT DISTINCT
  pid FROM visits WHERE dx = 'A1') b ON id = pid;
SELECT n, count(*) FROM (SELECT pid, count(*) n FROM (SELECT pid, dx FROM visits WHERE age = 5) a FULL JOIN (SELECT pid, dx
  FROM visits WHERE age = 10) b USING (pid, dx) FULL JOIN (SELECT pid FROM visits WHERE age = 15) c USING (pid) GROUP BY
  1) p GROUP BY 1;
SELECT count(*), count(b.one), sum(c.cost), sum(b.known) FROM visits a LEFT JOIN ((SELECT pid, day, 1 one, coalesce(age, 7)
  known FROM visits WHERE smoker) b JOIN visits c ON b.pid = c.pid AND c.day = b.day) ON a.pid = b.pid AND b.day > a.day;
SELECT count(*), count(c.pid) FROM visits a LEFT JOIN visits b ON a.pid = b.pid AND b.day = a.day + 1 LEFT JOIN visits c ON
  c.pid = b.pid AND c.dx = b.dx;
SELECT count(*) FROM visits v WHERE lab > (SELECT avg(lab) FROM visits o WHERE o.pid = v.pid AND o.year = v.year AND EXISTS
  (SELECT FROM visits p WHERE p.pid = o.pid AND p.day > o.day AND p.dx <> v.dx));
SELECT sex, count(*), sum(l.cost) FROM visits v LEFT JOIN LATERAL (SELECT cost FROM visits o WHERE o.pid = v.pid AND o.day >
  v.day ORDER BY cost DESC LIMIT 3) l ON l.cost > v.cost GROUP BY 1;
SELECT count(*) FROM visits v WHERE cost > (SELECT cost FROM visits o WHERE o.pid = v.pid AND o.day > v.day);
WITH first AS (SELECT DISTINCT ON (pid) pid, year, cost FROM visits ORDER BY pid, year) SELECT count(*), count(*) FILTER
  (WHERE a.cost IS DISTINCT FROM b.cost) FROM first a JOIN first b USING (pid);
WITH n AS (SELECT pid, day, row_number() OVER (PARTITION BY pid ORDER BY day) n FROM visits) SELECT (SELECT sum(b.day -
  a.day) FROM n a JOIN n b ON a.pid = b.pid AND b.n = a.n + 1), (SELECT count(*) FROM n WHERE n = 1);
SELECT kind, count(*), sum(x) FROM (SELECT DISTINCT ON (pid) * FROM (SELECT pid, dx kind, cost x FROM visits UNION ALL
  SELECT pid, clinic, minutes FROM visits UNION ALL SELECT id, 'own', 1.5 FROM arms) u ORDER BY pid, x DESC NULLS LAST, kind)
  f GROUP BY 1;
SELECT count(*), count(DISTINCT pid) FROM (SELECT pid, dx FROM visits WHERE smoker UNION SELECT pid, clinic FROM visits
  EXCEPT SELECT pid, dx FROM visits WHERE age > 40) u;
SELECT year, count(*) FROM (SELECT pid, year FROM visits WHERE smoker INTERSECT ALL SELECT pid, year FROM visits WHERE age >
  40) u GROUP BY 1;
SELECT m, count(*), sum(median), sum(low) FROM (SELECT mode() WITHIN GROUP (ORDER BY dx) m, percentile_cont(0.5) WITHIN GROUP
  (ORDER BY lab) median, percentile_disc(0.25) WITHIN GROUP (ORDER BY cost DESC) low FROM visits GROUP BY pid) p GROUP BY 1;
SELECT avg(a), avg(b), avg(c), avg(d), avg(e), avg(f), avg(g), sum(n) FROM (SELECT regr_slope(lab, age) a,
  regr_intercept(lab, age) b, corr(lab, age) c, regr_r2(lab, age) d, covar_samp(lab, age) e, stddev(lab) f, var_pop(lab) g,
  regr_count(lab, age) n FROM visits GROUP BY pid) p;
SELECT path, count(*) FROM (SELECT string_agg(DISTINCT dose, '>' ORDER BY dose DESC) path FROM visits GROUP BY pid) p GROUP
  BY 1;
SELECT ages, count(*) FROM (SELECT array_agg(age / 30 ORDER BY day, age) FILTER (WHERE smoker) ages FROM visits GROUP BY pid)
  p GROUP BY 1;
SELECT sum(cardinality(a)), sum(a[2]), count(a[0]), count(5 = ANY (a)) FROM (SELECT array_agg(age ORDER BY age DESC) FILTER
  (WHERE smoker) a FROM visits GROUP BY pid, sex) p;
SELECT y, sum(least(last, make_date(y, 12, 31)) - greatest(first, make_date(y, 1, 1)) + 1) FROM (SELECT min(day) first,
  max(day) last FROM visits GROUP BY pid) p, generate_series(extract(year FROM first)::int, extract(year FROM last)::int) y
  GROUP BY 1;
SELECT to_char(m, 'YYYY-MM'), count(*) FROM (SELECT generate_series(min(day), max(day), '1 month') m FROM visits GROUP BY pid)
  p GROUP BY 1;
SELECT left(code, 1), n, count(DISTINCT pid) FROM visits, unnest(ARRAY[dx, clinic]) WITH ORDINALITY u (code, n) GROUP BY 1, 2;
SELECT part, count(DISTINCT pid) FROM visits LEFT JOIN LATERAL unnest(string_to_array(region, ' ')) part ON true GROUP BY 1;
SELECT name, sum(value) FROM (SELECT unnest(ARRAY['age', 'minutes']) name, unnest(ARRAY[age, minutes]) value FROM visits) p
  GROUP BY 1;
SELECT category, count(*), count(DISTINCT pid) FROM visits JOIN codes ON dx LIKE left(code, 1) || '%' GROUP BY 1;
SELECT category, count(*), count(DISTINCT pid) FROM visits LEFT JOIN codes ON code IN (dx, upper(clinic)) OR clinic ~ code
  GROUP BY 1;
SELECT code, count(*), count(DISTINCT pid), sum(cost * weight) FROM codes LEFT JOIN visits ON starts_with(dx, code) AND smoker
  AND weight < 3 GROUP BY 1;
SELECT a.dx, count(*) FROM (SELECT DISTINCT pid, dx FROM visits) a JOIN (SELECT DISTINCT pid, dx FROM visits) b ON a.pid =
  b.pid AND a.dx < b.dx GROUP BY 1;
SELECT sum(extract(year FROM age(b, a))), sum(date_part('month', age(a, b))), sum(extract(year FROM age(b + interval '5 hours',
  a))), sum(extract(day FROM b::timestamp - (a + interval '1 month 1 hour'))), sum(extract(epoch FROM b::timestamp - a)),
  sum(extract(quarter FROM a) + extract(dow FROM a) * extract(isodow FROM b) + extract(day FROM b)) FROM (SELECT day - minutes
  a, day + 9 * age b FROM visits) d;
SELECT max(date_trunc('week', a)), min(date_trunc('quarter', a::timestamp)), count(DISTINCT date_trunc('month', a)::date),
  min(date_trunc('year', a)), max(a - age * interval '1 month'), count(*) FILTER (WHERE a + interval '1 year' > date
  '2025-01-01'), max(make_date(year, age / 10 + 1, 28)) FROM (SELECT *, day + minutes a FROM visits) d;
SELECT q, count(*), min(total), max(total) FROM (SELECT sum(cost) total, ntile(7) OVER (ORDER BY sum(cost) DESC) q FROM visits
  GROUP BY pid) p GROUP BY 1;
SELECT sex, q, count(*), sum(n) FROM (SELECT sex, count(*) n, ntile(4) OVER (PARTITION BY sex ORDER BY count(*)) q FROM visits
  GROUP BY pid, sex) p GROUP BY 1, 2;
SELECT q, count(*), sum(cost) FROM visits JOIN (SELECT pid, ntile(3) OVER (ORDER BY avg(minutes) NULLS FIRST, pid) q FROM
  visits GROUP BY pid) p USING (pid) WHERE q > 1 GROUP BY 1;
SELECT q, count(*), count(odd), min(odd + 0), max(odd + 0) FROM (SELECT odd, ntile(20) OVER (ORDER BY odd) q FROM visits) p
  GROUP BY 1;
SELECT sex, count(DISTINCT (pid, day)), count(DISTINCT (dx, pid)) FILTER (WHERE smoker), count(*) FROM visits GROUP BY 1;
SELECT count(*) FILTER (WHERE md5(pid::text) < '3a'), count(*) FILTER (WHERE substr(md5('s' || pid || 't'), 18, 2) > 'c'),
  sum(hashtext(pid::text || 'x')), sum(hashint8(big)), sum(('x' || md5(minutes::text))::bit(32)::int), sum(('x' ||
  left(md5(pid::text), 7))::bit(28)::int), max(right(md5(concat(minutes, 'a')), 1)) FROM visits;
SELECT percentile_cont(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY mean), count(*) FILTER (WHERE mean::float8 = 40.5) FROM (SELECT
  avg(minutes) mean FROM visits GROUP BY pid) p;
WITH drawn AS (SELECT pid FROM visits GROUP BY 1 HAVING random() < 0.5) SELECT count(DISTINCT pid) BETWEEN 50 AND 450 FROM
  visits JOIN drawn USING (pid);
SELECT avg(a), sum(b), stddev(c), sum(d), count(*) FILTER (WHERE a > 250), count(*) FILTER (WHERE c <= 30.5), max(round(a, 3)),
  sum(ceil(c)), percentile_cont(0.5) WITHIN GROUP (ORDER BY c) FROM (SELECT stddev(cost) a, variance(minutes) b,
  stddev_pop(minutes) c, var_pop(cost) d FROM visits GROUP BY pid, year) p;
SELECT s, count(*) FROM (SELECT stddev(year) s FROM visits GROUP BY pid, sex, region, smoker) p GROUP BY 1;
SELECT sex, stddev(mean), var_pop(mean) FROM (SELECT sex, avg(cost) mean FROM visits GROUP BY pid, sex, year) p GROUP BY 1;
SELECT q, min(cost) FROM (SELECT ntile(4) OVER (ORDER BY cost) q, cost FROM visits) p GROUP BY 1;
SELECT count(DISTINCT (pid, d::date)), max(d) FROM visits, generate_series(day, day + age / 10, '1 day') d;
SELECT sex, sum(r), sum(d), sum(p), count(*) FILTER (WHERE c > 0.9) FROM (SELECT sex, rank() OVER w r, dense_rank() OVER w d,
  percent_rank() OVER w p, cume_dist() OVER w c FROM visits GROUP BY pid, sex WINDOW w AS (PARTITION BY sex ORDER BY min(age)
  DESC, max(dx) NULLS FIRST)) p GROUP BY 1;
SELECT sex, avg((lab - mean) / spread), count(*) FILTER (WHERE dx = most) FROM (SELECT *, avg(lab) OVER w mean, stddev(lab) OVER w
  spread, max(dx) OVER () most FROM visits WINDOW w AS (PARTITION BY region, year)) z GROUP BY 1;
SELECT arm, count(*) FROM arms GROUP BY arm, id HAVING (SELECT count(*) FROM visits WHERE pid = id) > 30;
SELECT count(*) FILTER (WHERE a @> '{A1,B2}'), count(*) FILTER (WHERE a && '{A1,NULL}'), count(a @> '{C3}'), sum(array_length(a,
  1)) FROM (SELECT array_agg(DISTINCT dx) FILTER (WHERE smoker) a FROM visits GROUP BY pid) p;
SELECT id, (SELECT count(*) FROM visits WHERE pid = id AND day > since), EXISTS (SELECT FROM visits WHERE pid = id) FROM arms;
SELECT sex, sum(cost / total) FROM (SELECT sex, cost, sum(cost) OVER () total FROM visits) w GROUP BY 1;
SELECT DISTINCT region, count(*) OVER (PARTITION BY region), avg(cost) OVER () FROM visits;
SELECT count(*) FROM (SELECT cost, avg(cost) OVER (PARTITION BY region) m FROM visits) w WHERE cost > m;
SELECT stddev(mean), sum(ratio), max(pid || ':' || year) FROM (SELECT pid, year, avg(cost) mean, sum(cost / 7) ratio FROM
  visits GROUP BY 1, 2) p;
SELECT count(*) FILTER (WHERE a < 0), count(*) FILTER (WHERE b BETWEEN -9 AND -1) FROM (SELECT lag(lab) OVER (PARTITION BY pid
  ORDER BY lab) a, lag(minutes) OVER (PARTITION BY pid ORDER BY minutes) b FROM visits) w;
