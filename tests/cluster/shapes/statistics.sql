SELECT dx, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost), percentile_cont(0.1) WITHIN GROUP (ORDER BY lab DESC),
  percentile_disc(0.9) WITHIN GROUP (ORDER BY minutes), percentile_disc(0.5) WITHIN GROUP (ORDER BY region),
  percentile_disc(0.3) WITHIN GROUP (ORDER BY day DESC) FILTER (WHERE smoker) FROM visits GROUP BY 1;
SELECT age, percentile_cont(ARRAY[0.25, NULL, 1]) WITHIN GROUP (ORDER BY age),
  percentile_disc(ARRAY[[0, 0.5], [0.75, 1]]) WITHIN GROUP (ORDER BY dx),
  percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY cost),
  percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY lab) FROM visits GROUP BY ROLLUP (1);
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY lab) FROM visits;
SELECT dx, mode() WITHIN GROUP (ORDER BY region), mode() WITHIN GROUP (ORDER BY age DESC),
  mode() WITHIN GROUP (ORDER BY cost) FROM visits GROUP BY 1;
SELECT day, stddev(cost), variance(minutes), stddev_pop(age), var_pop(cost), stddev(big), variance(big),
  stddev(lab), var_pop(lab), stddev(year) FROM visits GROUP BY 1;
SELECT sex, stddev(odd), var_pop(odd) FROM visits GROUP BY 1;
SELECT dx, corr(cost, lab), covar_samp(cost, minutes), covar_pop(lab, age), regr_slope(cost, age),
  regr_intercept(cost, age), regr_r2(cost, age), regr_count(cost, age) FROM visits GROUP BY 1;
SELECT year, corr(cost, year) FROM visits GROUP BY 1;
SELECT day, bool_and(smoker), bool_or(smoker), every(cost > 100), bool_or(age > 80 OR lab > 200)
  FROM visits GROUP BY 1;
SELECT odd::text, sum(odd), sum(DISTINCT odd), avg(odd), sum(-odd), sum(odd) FILTER (WHERE smoker)
  FROM visits GROUP BY 1;
SELECT pid, sum(odd) FROM visits WHERE odd = 0 GROUP BY ROLLUP (1);
SELECT pid, sum(odd * 2) FROM visits WHERE odd = 0 GROUP BY 1 HAVING count(*) < 3 ORDER BY 2, 1 LIMIT 50;
SELECT total::text, count(*) FROM (SELECT sum(odd) AS total FROM visits WHERE odd = 0 GROUP BY pid) p
  GROUP BY 1;
SELECT floor(odd / 2), count(*) FROM visits WHERE odd::text <> '0' GROUP BY 1;
SELECT count(*), sum(n) FROM (SELECT floor(odd / 2), count(*) AS n FROM visits GROUP BY 1) bins;
SELECT sex, sum(DISTINCT big * 1e12), avg(DISTINCT big * 1.5e20), sum(DISTINCT odd::numeric),
  sum(DISTINCT 1000.0 / age) FILTER (WHERE age > 0) FROM visits GROUP BY ROLLUP (1);
SELECT count(*), sum(ratio), max(huge), count(*) FILTER (WHERE special = 'NaN')
  FROM (SELECT avg(cost / nullif(minutes, 0)) AS ratio, sum(big * 1e12) AS huge,
  sum(odd::numeric) AS special FROM visits GROUP BY pid) p WHERE ratio > 1;
SELECT sex, count(*) FROM visits WHERE pid IN
  (SELECT pid FROM visits WHERE age > 0 GROUP BY 1 HAVING sum(100.0 / age) > 20) GROUP BY 1;
SELECT sex, any_value(cost ORDER BY cost DESC), any_value(dx ORDER BY dx NULLS FIRST, day) FROM visits GROUP BY 1;
SELECT regr_avgx(cost, age), regr_avgy(cost, age), regr_sxx(cost, age), regr_sxy(cost, age), regr_syy(cost,
  age) FROM visits;
SELECT regr_avgy(cost, (minutes * 1100)::smallint::int) FROM visits;
SELECT regr_sxx((minutes * 1100)::smallint::int, cost) FROM visits;
SELECT sum(minutes * interval '1 minute'), avg(make_interval(mins => minutes)) FROM visits;
SELECT avg(age(date '2026-01-01', day)), avg(timestamp '2026-01-01' - day) FROM visits;
SELECT pid, sum(power(cost, 2)), sum(cost ^ 3), avg(pow(cost * 13 - 4000, 3.0)), sum(power(cost - minutes, 4)),
  stddev(power(cost, 2) - cost) FROM visits GROUP BY 1;
SELECT cost, sum(power(cost * 20, 3)), sum(power(-cost * 0.01, 3)), sum(power(cost - cost, 2.00)) FROM visits GROUP BY 1;
SELECT sex, sum(power(big::numeric, 3)), sum(power(cost, 2.5)) FILTER (WHERE cost > 0), sum(power(cost, 5))
  FROM visits GROUP BY 1;
