SELECT count(*) FROM visits;
SELECT count(*), sum(cost), min(region) FROM visits WHERE false;
SELECT count(*) FROM visits WHERE region = 'north' AND sex = 'F' AND year = 2024;
SELECT count(*) FROM visits WHERE region = 'nowhere';
SELECT count(*) FROM visits WHERE region <> 'nowhere';
SELECT count(*) FROM visits WHERE region = NULL;
SELECT count(*) FROM visits WHERE region > 'North' AND region <= 'south';
SELECT count(*) FROM visits WHERE 'o' < region OR clinic BETWEEN 'c10' AND 'c3';
SELECT count(*) FROM visits WHERE region COLLATE "und-x-icu" < 'v';
SELECT count(*) FROM visits WHERE dx IN ('A1', 'B2', 'Z9', NULL);
SELECT count(*) FROM visits WHERE dx NOT IN ('A1', 'B2', 'Z9');
SELECT count(*) FROM visits WHERE dx NOT IN ('A1', NULL);
SELECT count(*) FROM visits WHERE dx <> ALL ('{}') AND NOT dx = ANY ('{}');
SELECT count(*) FROM visits WHERE (dx = ANY (NULL::text[])) IS UNKNOWN;
SELECT count(*) FROM visits WHERE age > ANY ('{30, 60}') AND dx LIKE ANY ('{A%,%3}');
SELECT count(*) FROM visits WHERE dx LIKE 'A%' OR region LIKE 'Ü%' OR region LIKE 'e\%%';
SELECT count(*) FROM visits WHERE dx NOT LIKE 'A%' AND starts_with(clinic, 'c1');
SELECT count(*) FROM visits WHERE region LIKE '%' AND dx LIKE '_3' AND region ILIKE 'n%';
SELECT count(*) FROM visits WHERE NOT (region = 'north' OR age > 40 AND NOT smoker);
SELECT count(*) FROM visits WHERE (age > 40 OR smoker) IS NOT TRUE;
SELECT count(*) FROM visits WHERE (age > 40 AND smoker) IS UNKNOWN OR smoker IS FALSE;
SELECT count(*) FROM visits WHERE region IS NULL OR cost IS NOT NULL AND lab IS NULL;
SELECT count(*) FROM visits WHERE region IS DISTINCT FROM 'north' AND minutes IS DISTINCT FROM age;
SELECT count(*) FROM visits WHERE cost > 100.005 AND cost <= 700.999 AND cost <> 300.001;
SELECT count(*) FROM visits WHERE cost < 1e30 AND cost > '-Infinity' AND cost < 'NaN';
SELECT count(*) FROM visits WHERE minutes IN (1, 2.5, 3) OR minutes >= 99.5 OR age < 3000000000;
SELECT count(*) FROM visits WHERE big > 0 AND big <= 9223372036854775807;
SELECT count(*) FROM visits WHERE cost > 100::float8 AND lab BETWEEN 1.5 AND 100;
SELECT count(*) FILTER (WHERE odd = 0), count(*) FILTER (WHERE odd < 0),
  count(*) FILTER (WHERE odd > 'Infinity'), count(*) FILTER (WHERE odd IN ('-0', 'NaN')),
  count(*) FILTER (WHERE odd >= lab * 0) FROM visits;
SELECT count(*) FROM visits WHERE pid BETWEEN 0 AND 500 AND pid NOT IN (1, 8);
SELECT count(*) FROM visits WHERE day >= '2024-02-29' AND day < timestamp '2025-01-01 12:00';
SELECT count(*) FROM visits WHERE day < 'infinity' AND day > current_date - interval '90 years';
SELECT count(*) FROM visits WHERE (year, age) > (2024, 40);
SELECT count(*) FROM visits WHERE region < clinic OR dx = dose;
SELECT count(*) FROM visits WHERE minutes > age AND cost <> minutes AND lab < cost;
SELECT count(*) FROM visits WHERE (dx, age) IN (('A0',0), ('B1',5), ('C2',10), ('D3',15), ('A4',20), ('B5',25), ('C6',30), ('D7',35), ('A8',40), ('B0',45),
  ('C1',50), ('D2',55), ('A3',60), ('B4',65), ('C5',70), ('D6',75), ('A7',80), ('B8',85), ('C0',90),
  ('D1',0), ('A2',5), ('B3',10), ('C4',15), ('D5',20), ('A6',25), ('B7',30), ('C8',35), ('D0',40),
  ('A1',45), ('B2',50), ('C3',55), ('D4',60), ('A5',65), ('B6',70), ('C7',75), ('D8',80), ('A0',85),
  ('B1',90), ('C2',0), ('D3',5), ('A4',10), ('B5',15), ('C6',20), ('D7',25), ('A8',30), ('B0',35),
  ('C1',40), ('D2',45), ('A3',50), ('B4',55), ('C5',60), ('D6',65), ('A7',70), ('B8',75), ('C0',80),
  ('D1',85), ('A2',90), ('B3',0), ('C4',5), ('D5',10), ('A6',15), ('B7',20), ('C8',25), ('D0',30),
  ('A1',35), ('B2',40), ('C3',45), ('D4',50), ('A5',55), ('B6',60), ('C7',65), ('D8',70), ('A0',75),
  ('B1',80), ('C2',85), ('D3',90), ('A4',0), ('B5',5), ('C6',10), ('D7',15), ('A8',20), ('B0',25),
  ('C1',30), ('D2',35), ('A3',40), ('B4',45), ('C5',50), ('D6',55), ('A7',60), ('B8',65), ('C0',70),
  ('D1',75), ('A2',80), ('B3',85), ('C4',90), ('D5',0), ('A6',5), ('B7',10), ('C8',15), ('D0',20),
  ('A1',25), ('B2',30), ('C3',35), ('D4',40), ('A5',45), ('B6',50), ('C7',55), ('D8',60), ('A0',65),
  ('B1',70), ('C2',75), ('D3',80), ('A4',85), ('B5',90), ('C6',0), ('D7',5), ('A8',10), ('B0',15),
  ('C1',20), ('D2',25), ('A3',30), ('B4',35), ('C5',40), ('D6',45), ('A7',50), ('B8',55), ('C0',60),
  ('D1',65), ('A2',70), ('B3',75))
  OR (sex = 'F' AND cost > 800) OR (clinic = 'c1' AND year = 2024);
SELECT count(*) FROM guarded WHERE smoker;
