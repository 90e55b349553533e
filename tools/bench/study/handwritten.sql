-- Questions in the style of an epidemiologist's hand-written SQL.

-- prevalence: people with a diagnosis, by sex and region
SELECT p.sex, p.region, count(*) AS people,
       count(*) FILTER (WHERE p.participant_id IN (
           SELECT participant_id FROM visits WHERE dx1 LIKE '{dx}%' AND visit_year <= {year})) AS cases
FROM persons p
GROUP BY 1, 2
ORDER BY 1, 2;

-- lab_after_diagnosis: results soon after a first diagnosis, from three tables
WITH first_dx AS (
    SELECT participant_id, min(visit_date) AS dx_date FROM visits WHERE dx1 LIKE '{dx}%' GROUP BY 1)
SELECT p.sex, count(DISTINCT f.participant_id) AS people, avg(l.result) AS mean, stddev(l.result) AS sd
FROM first_dx f
JOIN persons p USING (participant_id)
JOIN labs l ON l.participant_id = f.participant_id AND l.lab_date BETWEEN f.dx_date AND f.dx_date + {days}
WHERE l.test = '{test}'
GROUP BY p.sex;

-- untreated: people with a high result and no treatment
SELECT region, count(*)
FROM persons p
WHERE EXISTS (SELECT 1 FROM labs l WHERE l.participant_id = p.participant_id AND test = 'hba1c' AND result >= {hba1c})
  AND NOT EXISTS (SELECT 1 FROM prescriptions r WHERE r.participant_id = p.participant_id AND drug_class = 'antidiabetic')
GROUP BY region;

-- no_history: members of a saved cohort with no early visit
SELECT count(*) FROM cohort c
WHERE NOT EXISTS (SELECT FROM visits v WHERE v.participant_id = c.participant_id AND v.visit_date < c.index_date - {days});
-- duckdb
SELECT count(*) FROM cohort c
WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.participant_id = c.participant_id AND v.visit_date < c.index_date - {days});

-- weighted_risk: a weighted risk over a saved table of everyone
SELECT p.deprivation, sum(b.weight * (e.participant_id IS NOT NULL)::int) / sum(b.weight) AS risk
FROM baseline b
JOIN persons p ON p.participant_id = b.participant_id
LEFT JOIN (SELECT participant_id, min(visit_date) AS onset FROM visits WHERE dx1 LIKE '{outcome}%' GROUP BY 1) e
       ON e.participant_id = b.participant_id AND e.onset > b.index_date
GROUP BY 1
ORDER BY 1;

-- visits_after_index: how many visits follow the index date, with those who have none
SELECT arm, least(n, 5) AS visits, count(*) AS people, avg(spent) AS mean_cost
FROM (SELECT c.participant_id, c.arm, count(v.visit_id) AS n, coalesce(sum(v.cost), 0) AS spent
      FROM cohort c
      LEFT JOIN visits v ON v.participant_id = c.participant_id
                        AND v.visit_date > c.index_date AND v.visit_date <= c.index_date + {days}
      GROUP BY 1, 2) per_person
GROUP BY 1, 2
ORDER BY 1, 2;

-- baseline_table: covariates from correlated subqueries
SELECT arm, count(*) AS n, avg(prior_visits) AS visits, avg(last_result) AS result, count(last_result) AS tested
FROM (SELECT c.arm,
             (SELECT count(*) FROM visits v WHERE v.participant_id = c.participant_id
                 AND v.visit_date BETWEEN c.index_date - {days} AND c.index_date - 1) AS prior_visits,
             (SELECT l.result FROM labs l WHERE l.participant_id = c.participant_id AND l.test = '{test}'
                 AND l.lab_date <= c.index_date ORDER BY l.lab_date DESC, l.lab_id DESC LIMIT 1) AS last_result
      FROM cohort c) t
GROUP BY arm;

-- kaplan_meier: events and numbers at risk, by year of follow-up
WITH followed AS (
    SELECT c.participant_id, c.arm, min(v.visit_date) IS NOT NULL AS event,
           coalesce(min(v.visit_date), p.exit_date) - c.index_date AS days
    FROM cohort c
    JOIN persons p ON p.participant_id = c.participant_id
    LEFT JOIN visits v ON v.participant_id = c.participant_id AND v.visit_date > c.index_date
                      AND (v.dx1 LIKE '{outcome}%' OR v.dx2 LIKE '{outcome}%')
    GROUP BY c.participant_id, c.arm, c.index_date, p.exit_date)
SELECT arm, days / 365 AS years, count(*) FILTER (WHERE event) AS events,
       sum(count(*)) OVER (PARTITION BY arm ORDER BY days / 365 DESC) AS at_risk
FROM followed
GROUP BY arm, days / 365
ORDER BY 1, 2;

-- above_own_mean: results above the participant's own mean
SELECT test, count(*) FROM labs l
WHERE extract(year FROM lab_date) = {year}
  AND result > {few} + (SELECT avg(result) FROM labs o WHERE o.participant_id = l.participant_id AND o.test = l.test)
GROUP BY test;

-- readmission: admissions that another follows soon after discharge
SELECT visit_year, count(*) AS admissions,
       avg(CASE WHEN next_date - (visit_date + stay_days) BETWEEN 0 AND {gap} THEN 1.0 ELSE 0 END) AS rate
FROM (SELECT visit_year, visit_date, stay_days,
             lead(visit_date) OVER (PARTITION BY participant_id ORDER BY visit_date, visit_id) AS next_date
      FROM visits WHERE visit_type = 'inpatient') a
GROUP BY 1
ORDER BY 1;

-- treatment_eras: prescriptions joined into eras across short gaps
WITH marked AS (
    SELECT *, CASE WHEN start_date <= max(start_date + days_supply) OVER (
                       PARTITION BY participant_id, drug_class ORDER BY start_date, rx_id
                       ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + {gap} THEN 0 ELSE 1 END AS starts
    FROM prescriptions),
numbered AS (
    SELECT *, sum(starts) OVER (PARTITION BY participant_id, drug_class ORDER BY start_date, rx_id) AS era FROM marked),
eras AS (
    SELECT drug_class, max(start_date + days_supply) - min(start_date) AS days
    FROM numbered GROUP BY participant_id, drug_class, era)
SELECT drug_class, count(*) AS eras, avg(days) AS mean, percentile_cont(0.5) WITHIN GROUP (ORDER BY days) AS median
FROM eras
GROUP BY 1;

-- frequent_attenders: people with several visits in any short period
SELECT visit_year, count(DISTINCT participant_id)
FROM (SELECT participant_id, visit_year,
             count(*) OVER (PARTITION BY participant_id ORDER BY visit_date
                            RANGE BETWEEN INTERVAL '{gap} days' PRECEDING AND CURRENT ROW) AS recent
      FROM visits WHERE visit_type <> 'primary') t
WHERE recent >= {few}
GROUP BY 1;

-- kidney_decline: each participant's own slope
SELECT p.sex, count(*) AS people, avg(s.slope) AS mean_slope, count(*) FILTER (WHERE s.slope < -{few}.0001) AS rapid
FROM (SELECT participant_id, 365.25 * regr_slope(result, lab_date - DATE '2012-01-01') AS slope
      FROM labs WHERE test = 'egfr' AND result IS NOT NULL
      GROUP BY 1 HAVING max(lab_date) - min(lab_date) >= {days}) s
JOIN persons p USING (participant_id)
GROUP BY 1;

-- own_median: a histogram of participants' own medians
SELECT floor(m / 10) * 10 AS band, count(*)
FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY result) AS m FROM labs WHERE test = '{test}' GROUP BY participant_id) t
GROUP BY 1
ORDER BY 1;

-- usual_site: where each participant goes most often
SELECT usual, count(*)
FROM (SELECT mode() WITHIN GROUP (ORDER BY site) AS usual FROM visits WHERE visit_year >= {year} GROUP BY participant_id) t
GROUP BY 1;
-- duckdb
SELECT usual, count(*)
FROM (SELECT arg_min(site, (-n, site)) AS usual
      FROM (SELECT participant_id, site, count(*) AS n FROM visits WHERE visit_year >= {year} GROUP BY ALL)
      GROUP BY participant_id)
GROUP BY 1;

-- pathways: the commonest orders in which classes of drug are started
SELECT pathway, count(*) AS people
FROM (SELECT string_agg(drug_class, ' > ' ORDER BY started, drug_class) AS pathway
      FROM (SELECT participant_id, drug_class, min(start_date) AS started FROM prescriptions GROUP BY 1, 2) firsts
      GROUP BY participant_id HAVING min(started) >= DATE '{year}-01-01') t
GROUP BY 1
ORDER BY 2 DESC, 1 LIMIT 50;

-- first_two_settings: the first two elements of an ordered array
SELECT settings[1] AS first_setting, settings[2] AS second_setting, count(*)
FROM (SELECT array_agg(visit_type ORDER BY visit_date, visit_id) AS settings
      FROM visits WHERE dx1 LIKE '{dx}%' GROUP BY participant_id) t
GROUP BY 1, 2;

-- person_years: time under observation by calendar year and age band
SELECT y.yr, a.band,
       sum(least(p.exit_date, make_date(y.yr::int, 12, 31)) - greatest(p.enrol_date, make_date(y.yr::int, 1, 1)) + 1) / 365.25 AS person_years
FROM persons p
CROSS JOIN LATERAL generate_series(extract(year FROM p.enrol_date)::int, extract(year FROM p.exit_date)::int) AS y(yr)
JOIN age_bands a ON y.yr - p.birth_year BETWEEN a.low AND a.high
WHERE p.sex = '{sex}'
GROUP BY 1, 2
ORDER BY 1, 2;

-- comorbidity_score: a score from codes matched by prefix in either position
WITH conditions AS (
    SELECT DISTINCT v.participant_id, k.condition, k.points
    FROM visits v JOIN code_list k ON v.dx1 LIKE k.prefix || '%' OR v.dx2 LIKE k.prefix || '%'
    WHERE v.visit_year <= {year})
SELECT coalesce(s.score, 0) AS score, count(*) AS people, count(p.death_date) AS deaths
FROM persons p
LEFT JOIN (SELECT participant_id, sum(points) AS score FROM conditions GROUP BY 1) s USING (participant_id)
GROUP BY 1
ORDER BY 1;

-- any_position: diagnoses from both columns, made into rows
SELECT d.position, left(d.code, 3) AS category, count(DISTINCT v.participant_id)
FROM visits v, LATERAL (VALUES (1, v.dx1), (2, v.dx2)) AS d(position, code)
WHERE d.code IS NOT NULL AND v.visit_year = {year}
GROUP BY 1, 2;

-- unnested_codes: the same with unnest, for a saved cohort
SELECT c.arm, left(code, 1) AS chapter, count(*)
FROM cohort c
JOIN visits v ON v.participant_id = c.participant_id AND v.visit_date >= c.index_date - {days}
CROSS JOIN unnest(ARRAY[v.dx1, v.dx2]) AS codes(code)
GROUP BY 1, 2;

-- list_coverage: a list left-joined to the facts, which keeps codes that nobody has
SELECT k.condition, count(v.visit_id) AS visits, count(DISTINCT v.participant_id) AS people
FROM code_list k
LEFT JOIN visits v ON starts_with(v.dx1, k.prefix) AND v.visit_type = '{setting}'
GROUP BY 1
ORDER BY 1;

-- co_occurrence: pairs of diagnoses in one participant
WITH had AS (SELECT DISTINCT participant_id, left(dx1, 3) AS category FROM visits WHERE visit_year >= {year})
SELECT a.category, b.category, count(*) AS people
FROM had a JOIN had b ON a.participant_id = b.participant_id AND a.category < b.category
GROUP BY 1, 2
ORDER BY 3 DESC, 1, 2 LIMIT 50;

-- cost_deciles: ntile of each participant's total
SELECT decile, count(*), min(total), max(total), sum(total)
FROM (SELECT sum(cost) AS total, ntile(10) OVER (ORDER BY sum(cost)) AS decile
      FROM visits WHERE visit_year >= {year} GROUP BY participant_id) t
GROUP BY 1
ORDER BY 1;

-- contact_days: distinct pairs of participant and date
SELECT visit_year, count(DISTINCT (participant_id, visit_date)) AS days, count(*) AS visits
FROM visits WHERE visit_type <> '{setting}'
GROUP BY 1
ORDER BY 1;

-- hashed_sample: a sample of people that is the same every time
SELECT visit_type, count(DISTINCT participant_id), avg(cost)
FROM visits WHERE left(md5(participant_id::text || 'study {digit}'), 1) IN ('0', '1')
GROUP BY 1;

-- random_sample: a random half of the people, with an answer that chance can't change
SELECT count(*) > 0 AS any_drawn, min(n) AS fewest_visits
FROM (SELECT participant_id, count(*) AS n FROM visits WHERE visit_year >= {year} GROUP BY 1) t
WHERE random() < 0.5;

-- table_sample: likewise for a sample of the facts
SELECT visit_type, min(stay_days)
FROM visits TABLESAMPLE BERNOULLI (20) REPEATABLE ({digit})
GROUP BY 1;
-- duckdb
SELECT visit_type, min(stay_days)
FROM visits TABLESAMPLE BERNOULLI (20 PERCENT) REPEATABLE ({digit})
GROUP BY 1;
