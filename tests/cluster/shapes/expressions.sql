SELECT date_trunc('month', day), extract(year FROM day), to_char(day, 'Dy'), count(*)
  FROM visits GROUP BY 1, 2, 3;
SELECT lower(region), coalesce(clinic, 'none'), count(DISTINCT pid) FROM visits GROUP BY 1, 2;
SELECT CASE sex WHEN 'F' THEN 'woman' ELSE 'man' END, age / 10 * 10, age > 40, count(*)
  FROM visits GROUP BY 1, 2, 3;
SELECT pg_temp.band(age), pg_temp.band(minutes), count(*) FROM visits GROUP BY 1, 2;
SELECT age / 7.0, day - date '2023-01-01', count(*) FROM visits GROUP BY 1, 2;
SELECT count(*) FROM visits WHERE dx ~ '^[AB][1-4]$' AND extract(dow FROM day) IN (0, 6);
SELECT sum(100 / age), max(100 / age) FROM visits WHERE age <> 0;
SELECT count(*) FROM visits WHERE 100 / age > 2 AND age <> 0;
SELECT dose::int, count(*) FROM visits WHERE dose ~ '^[0-9]+$' GROUP BY 1;
SELECT sum(CASE WHEN age > 0 AND smoker THEN 100 / age END) FROM visits;
SELECT sum(dose::int) FILTER (WHERE dose <> 'none') FROM visits;
SELECT sum(100 / age) FROM visits;
SELECT sum(dose::int) FROM visits;
SELECT region || '/' || clinic, coalesce(dx, dose), count(DISTINCT pid) FROM visits GROUP BY 1, 2;
SELECT count(*) FROM visits WHERE concat(region, dx, age) LIKE '%h_1%0';
SELECT CASE WHEN cost > 400 AND smoker THEN 'high' WHEN age < 20 THEN region END, count(*)
  FROM visits GROUP BY 1;
SELECT sex, sum(cost * minutes), avg(cost + 0.125), sum(minutes / 7), max(minutes % 7), min(-cost),
  sum(abs(minutes - 50)), sum(lab * 2 - minutes), max(day + minutes) FROM visits GROUP BY 1;
SELECT sex, sum(cost / minutes), avg(cost / 3), stddev(cost / minutes), max(cost / minutes)
  FROM visits WHERE minutes <> 0 GROUP BY 1;
SELECT avg(cost / nullif(minutes, 0)), sum(age / 7.0), sum(odd::numeric) FROM visits;
SELECT sum(cost / minutes) FROM visits;
SELECT sum(minutes * 100000000) FROM visits;
SELECT sum(big * 1.5), max(big::numeric + cost), count(*) FILTER (WHERE big > cost) FROM visits;
SELECT sum(big + big) FROM visits;
SELECT day, sum(CASE WHEN smoker THEN cost ELSE 0 END), sum(coalesce(cost, 0)), min(coalesce(cost, 0)),
  avg(coalesce(cost, 0)), sum(CASE WHEN smoker THEN 1 ELSE 0 END), sum(coalesce(lab, 0)),
  sum(CASE WHEN age < 30 THEN cost WHEN smoker THEN 0.125 ELSE minutes END * 2),
  variance(coalesce(cost, 1)) FROM visits GROUP BY 1;
SELECT sex, count(DISTINCT CASE WHEN smoker THEN pid END), count(DISTINCT CASE WHEN lab > 9 THEN dx END),
  sum((cost > 100)::int), sum(greatest(minutes, age, 30)), sum(least(cost, 100.5)) FROM visits GROUP BY 1;
SELECT floor(cost / 100), ceil(cost / 7.5), round(cost / -30, 1), trunc(cost, -2), round(cost), cost::int,
  count(*) FROM visits GROUP BY 1, 2, 3, 4, 5, 6;
SELECT floor(lab / 10) * 10, (lab / 4)::int, trunc(lab / 9) + 0, count(*) FROM visits GROUP BY 1, 2, 3;
SELECT width_bucket(cost, 0, 500, 7), width_bucket(lab, -10, 200, 9), width_bucket(minutes, 100, 0, 4),
  width_bucket(minutes, ARRAY[10, 50]), count(*) FROM visits GROUP BY 1, 2, 3, 4;
SELECT width_bucket(odd, -1, 1, 4), count(*) FROM visits WHERE odd <> 'NaN' GROUP BY 1;
SELECT width_bucket(odd, -1, 1, 4), count(*) FROM visits GROUP BY 1;
SELECT (floor(lab / 50) * 50)::text || '+', round(lab::numeric, -2), count(*) FROM visits GROUP BY 1, 2;
SELECT sex, avg(ln(lab)), sum(sqrt(lab)), max(lab ^ 2), min(exp(lab / 100)), avg(log(lab))
  FROM visits WHERE lab > 0 GROUP BY 1;
SELECT avg(ln(lab)) FROM visits;
SELECT count(*) FILTER (WHERE cost / 3 > 100.1), count(*) FILTER (WHERE cost / -7 <= -50) FROM visits;
SELECT coalesce(cost, 0), count(*) FROM visits WHERE cost IS DISTINCT FROM 0 GROUP BY 1;
SELECT day, sum(cost / minutes), avg(minutes / 0.07), sum(big / 3.0), avg(0.01 / big),
  sum(CASE WHEN smoker THEN cost / minutes ELSE 0 END) FROM visits WHERE minutes <> 0 GROUP BY 1;
SELECT day, sum(cost / minutes), avg(minutes / 0.07), avg(1 / cost) FROM visits
  WHERE minutes <> 0 AND cost <> 0 GROUP BY 1;
SELECT max(sqrt(odd)), min(exp(odd)), max(power(odd, 0)), sum(ln(cost)) FROM visits WHERE odd >= 0 AND cost > 0;
SELECT width_bucket(odd - 1e-20, -1e3, 0, 4), width_bucket(odd, 0, 1.5, 3), count(*) FROM visits
  WHERE odd <> 'NaN' GROUP BY 1, 2;
SELECT sum(-odd), max(odd * 2), min(odd / 3), min(abs(odd)), max(floor(odd)), sum(odd - odd) FROM visits;
SELECT least(region, clinic), greatest(day, date '2024-01-01' + minutes), count(*) FROM visits GROUP BY 1, 2;
SELECT cost % 7.5, nullif(dx, dose), cost::numeric(8, 1), count(*) FROM visits GROUP BY 1, 2, 3;
SELECT day + interval '1 month' * age, ARRAY[year, age], count(DISTINCT pid) FROM visits GROUP BY 1, 2;
SELECT CASE WHEN smoker THEN 1.5 ELSE 2 END, sum(CASE sex WHEN 'F' THEN 0.25 ELSE 1 END * cost),
  count(to_json(age)), max(day::timestamptz) FROM visits GROUP BY 1;
SELECT sum(cost::real::float8), max(lab::real), sum(minutes::smallint * 2::smallint) FROM visits;
SELECT day, sum(cost - 2 * (big - cost)), avg(-cost * 1.5 + minutes) FROM visits GROUP BY 1;
SELECT floor(odd / 10) * 10, count(*) FROM visits WHERE odd::text NOT IN ('0', '1.5') GROUP BY ROLLUP (1);
SELECT max((big * 1.5)::text), sum(sqrt(abs(cost * cost * cost * cost))) FROM visits;
SELECT count(DISTINCT region || cost) FROM visits WHERE big * 1.5 > cost;
