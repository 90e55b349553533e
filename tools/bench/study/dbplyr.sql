-- Questions in the style that dbplyr generates from R: quoted names, a subquery for each verb, and 1.0 for 1.

-- inner_join: visits joined to persons
SELECT "sex", "visit_type", COUNT(*) AS "n", AVG("cost") AS "mean_cost"
FROM (
  SELECT "visits".*, "sex", "birth_year"
  FROM "visits"
  INNER JOIN "persons" ON ("visits"."participant_id" = "persons"."participant_id")
) AS "q01"
WHERE (("visit_year" - "birth_year") >= {age}.0)
GROUP BY "sex", "visit_type";

-- semi_anti_join: semi_join() and then anti_join()
SELECT "region", COUNT(*) AS "n"
FROM (
  SELECT "persons".* FROM "persons"
  WHERE EXISTS (
    SELECT 1 FROM (SELECT "visits".* FROM "visits" WHERE (SUBSTR("dx1", 1, 3) = '{dx}')) AS "RHS"
    WHERE ("persons"."participant_id" = "RHS"."participant_id"))
) AS "LHS"
WHERE NOT EXISTS (
  SELECT 1 FROM (SELECT "labs".* FROM "labs" WHERE ("test" = '{test}')) AS "RHS"
  WHERE ("LHS"."participant_id" = "RHS"."participant_id"))
GROUP BY "region"
ORDER BY "region";

-- full_join: who has visits, results or both
SELECT "seen", "tested", COUNT(*) AS "n"
FROM (
  SELECT NOT(("n_visits" IS NULL)) AS "seen", NOT(("n_labs" IS NULL)) AS "tested"
  FROM (
    SELECT COALESCE("LHS"."participant_id", "RHS"."participant_id") AS "participant_id", "n_visits", "n_labs"
    FROM (SELECT "participant_id", COUNT(*) AS "n_visits" FROM "visits" WHERE ("visit_year" = {year}.0) GROUP BY "participant_id") AS "LHS"
    FULL JOIN (SELECT "participant_id", COUNT(*) AS "n_labs" FROM "labs" WHERE (EXTRACT(year FROM "lab_date") = {year}.0) GROUP BY "participant_id") AS "RHS"
      ON ("LHS"."participant_id" = "RHS"."participant_id")
  ) AS "q01"
) AS "q01"
GROUP BY "seen", "tested";

-- intersect: people in two tables, by intersect()
SELECT COUNT(*) AS "n"
FROM (
  (SELECT "participant_id" FROM "visits" WHERE ("dx1" LIKE '{dx}%'))
  INTERSECT
  (SELECT "participant_id" FROM "prescriptions" WHERE ("drug_class" = '{drug_class}'))
) AS "q01";

-- table_one: a saved cohort's characteristics
SELECT "arm", COUNT(*) AS "n", AVG("age") AS "mean_age", STDDEV_SAMP("age") AS "sd_age",
  AVG(CAST("sex" = '{sex}' AS INTEGER)) AS "share", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "bmi") AS "median_bmi"
FROM (
  SELECT "q01".*, EXTRACT(year FROM "index_date") - "birth_year" AS "age"
  FROM (
    SELECT "cohort".*, "sex", "birth_year", "bmi"
    FROM "cohort"
    LEFT JOIN "persons" ON ("cohort"."participant_id" = "persons"."participant_id")
  ) AS "q01"
) AS "q01"
GROUP BY "arm";

-- join_then_filter: a window of dates applied after the join
SELECT "arm", "drug_class", COUNT(DISTINCT "participant_id") AS "people"
FROM (
  SELECT "cohort".*, "start_date", "drug_class"
  FROM "cohort"
  INNER JOIN "prescriptions" ON ("cohort"."participant_id" = "prescriptions"."participant_id")
) AS "q01"
WHERE (("start_date" - "index_date") BETWEEN -{days}.0 AND 0.0)
GROUP BY "arm", "drug_class";

-- join_by_between: left_join() with join_by(between()), from a table of everyone
SELECT "admitted", COUNT(*) AS "n", SUM("weight") AS "weighted"
FROM (
  SELECT "participant_id", "weight", BOOL_OR(COALESCE("visit_type" = '{setting}', FALSE)) AS "admitted"
  FROM (
    SELECT "LHS".*, "visit_type"
    FROM (SELECT "baseline".*, "index_date" + {days} AS "end_date" FROM "baseline") AS "LHS"
    LEFT JOIN "visits" ON ("LHS"."participant_id" = "visits"."participant_id"
      AND "LHS"."index_date" <= "visits"."visit_date" AND "LHS"."end_date" >= "visits"."visit_date")
  ) AS "q01"
  GROUP BY "participant_id", "weight"
) AS "q01"
GROUP BY "admitted";

-- left_join_counts: counts joined back, with zero for none
SELECT "deprivation", AVG(COALESCE("n_visits", 0.0)) AS "visits", AVG(COALESCE("n_drugs", 0.0)) AS "drugs"
FROM (
  SELECT "persons".*, "n_visits", "n_drugs"
  FROM "persons"
  LEFT JOIN (SELECT "participant_id", COUNT(*) AS "n_visits" FROM "visits" WHERE ("visit_type" = '{setting}') GROUP BY "participant_id") AS "...2"
    ON ("persons"."participant_id" = "...2"."participant_id")
  LEFT JOIN (SELECT "participant_id", COUNT(DISTINCT "drug") AS "n_drugs" FROM "prescriptions" GROUP BY "participant_id") AS "...3"
    ON ("persons"."participant_id" = "...3"."participant_id")
) AS "q01"
GROUP BY "deprivation";

-- nearest_result: slice_min() of the distance to the index date
SELECT "arm", COUNT(*) AS "n", AVG("result") AS "mean_result"
FROM (
  SELECT "q01".*, ROW_NUMBER() OVER (PARTITION BY "participant_id" ORDER BY ABS("lab_date" - "index_date"), "lab_id") AS "col01"
  FROM (
    SELECT "cohort".*, "lab_id", "lab_date", "test", "result"
    FROM "cohort"
    INNER JOIN "labs" ON ("cohort"."participant_id" = "labs"."participant_id")
  ) AS "q01"
  WHERE ("test" = '{test}') AND (NOT(("result" IS NULL)))
) AS "q01"
WHERE ("col01" <= 1)
GROUP BY "arm";

-- nth_visit: filter(row_number() == n)
SELECT "visit_type", COUNT(*) AS "n"
FROM (
  SELECT "visits".*, ROW_NUMBER() OVER (PARTITION BY "participant_id" ORDER BY "visit_date", "visit_id") AS "col01"
  FROM "visits"
) AS "q01"
WHERE ("col01" = {few}.0)
GROUP BY "visit_type";

-- slice_max_ties: each participant's latest results of each test, with ties
SELECT "test", COUNT(*) AS "n", AVG("result") AS "mean_result"
FROM (
  SELECT "labs".*, RANK() OVER (PARTITION BY "participant_id", "test" ORDER BY "lab_date" DESC) AS "col01"
  FROM "labs"
  WHERE ("lab_date" < '{year}-01-01')
) AS "q01"
WHERE ("col01" <= 1)
GROUP BY "test";

-- lag_gaps: case_when() on the gap since the last visit
SELECT "gap_group", COUNT(*) AS "n"
FROM (
  SELECT CASE WHEN (("gap" IS NULL)) THEN 'first' WHEN ("gap" <= {gap}.0) THEN 'soon' WHEN ("gap" <= 365.0) THEN 'within a year' ELSE 'later' END AS "gap_group"
  FROM (
    SELECT "visits".*, "visit_date" - LAG("visit_date", 1, NULL) OVER (PARTITION BY "participant_id" ORDER BY "visit_date") AS "gap"
    FROM "visits"
  ) AS "q01"
) AS "q01"
GROUP BY "gap_group";

-- switching: lead() of the drug within a class
SELECT "drug", "next_drug", COUNT(*) AS "n"
FROM (
  SELECT "prescriptions".*, LEAD("drug", 1, NULL) OVER (PARTITION BY "participant_id", "drug_class" ORDER BY "start_date", "rx_id") AS "next_drug"
  FROM "prescriptions"
  WHERE ("start_date" >= '{year}-01-01')
) AS "q01"
WHERE ("drug" != "next_drug")
GROUP BY "drug", "next_drug"
ORDER BY "n" DESC, "drug";

-- cumulative_dose: when cumsum() first passes a threshold
SELECT "year", COUNT(*) AS "n"
FROM (
  SELECT "participant_id", MIN(EXTRACT(year FROM "start_date")) AS "year"
  FROM (
    SELECT "prescriptions".*, SUM("dose_mg" * "days_supply") OVER (PARTITION BY "participant_id" ORDER BY "start_date", "rx_id" ROWS UNBOUNDED PRECEDING) AS "total"
    FROM "prescriptions"
    WHERE ("drug_class" = '{drug_class}')
  ) AS "q01"
  WHERE ("total" >= {few}000.0)
  GROUP BY "participant_id"
) AS "q01"
GROUP BY "year"
ORDER BY "year";

-- episodes: cumsum() over lag(), to number episodes of care
SELECT "visits", COUNT(*) AS "n", AVG("cost") AS "mean_cost"
FROM (
  SELECT "participant_id", "episode", LEAST(COUNT(*), 10) AS "visits", SUM("cost") AS "cost"
  FROM (
    SELECT "q01".*, SUM("is_new") OVER (PARTITION BY "participant_id" ORDER BY "visit_date", "visit_id" ROWS UNBOUNDED PRECEDING) AS "episode"
    FROM (
      SELECT "visits".*, CAST(COALESCE(("visit_date" - LAG("visit_date", 1, NULL) OVER (PARTITION BY "participant_id" ORDER BY "visit_date", "visit_id")) > {gap}.0, TRUE) AS INTEGER) AS "is_new"
      FROM "visits"
    ) AS "q01"
  ) AS "q01"
  GROUP BY "participant_id", "episode"
) AS "q01"
GROUP BY "visits"
ORDER BY "visits";

-- rolling_mean: window_frame(-2, 0)
SELECT COUNT(DISTINCT "participant_id") AS "people"
FROM (
  SELECT "labs".*, AVG("result") OVER "win1" AS "rolling", COUNT("result") OVER "win1" AS "n"
  FROM "labs"
  WHERE ("test" = 'hba1c')
  WINDOW "win1" AS (PARTITION BY "participant_id" ORDER BY "lab_date", "lab_id" ROWS 2 PRECEDING)
) AS "q01"
WHERE ("rolling" >= {hba1c}.0) AND ("n" = 3.0);

-- change_from_first: a grouped mutate() with first() and n()
SELECT "test", AVG(ABS("result" - "first_result")) AS "mean_change", COUNT(*) AS "n"
FROM (
  SELECT "labs".*,
    FIRST_VALUE("result") OVER (PARTITION BY "participant_id", "test" ORDER BY "lab_date", "lab_id" ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS "first_result",
    COUNT(*) OVER (PARTITION BY "participant_id", "test") AS "col01"
  FROM "labs"
) AS "q01"
WHERE ("col01" >= {few}.0)
GROUP BY "test";

-- variability: summaries of each participant's own median and deviation
SELECT "test", AVG("median") AS "mean_median", AVG("sd") AS "mean_sd"
FROM (
  SELECT "participant_id", "test", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "result") AS "median", STDDEV_SAMP("result") AS "sd"
  FROM "labs"
  GROUP BY "participant_id", "test"
  HAVING (COUNT(*) >= {few}.0)
) AS "q01"
GROUP BY "test";

-- combinations: str_flatten() of each participant's classes of drug
SELECT "classes", COUNT(*) AS "n"
FROM (
  SELECT "participant_id", STRING_AGG("drug_class", '+' ORDER BY "drug_class") AS "classes"
  FROM (SELECT DISTINCT "participant_id", "drug_class" FROM "prescriptions" WHERE ("start_date" >= '{year}-01-01')) AS "q01"
  GROUP BY "participant_id"
) AS "q01"
GROUP BY "classes";

-- pivot_longer: both diagnoses as rows, joined to a list of codes
SELECT "codeset_id", COUNT(DISTINCT "participant_id") AS "people"
FROM (
  SELECT "LHS".*, "codeset_id"
  FROM (
    SELECT "participant_id", "visit_year", 'dx1' AS "name", "dx1" AS "code" FROM "visits"
    UNION ALL
    SELECT "participant_id", "visit_year", 'dx2' AS "name", "dx2" AS "code" FROM "visits"
  ) AS "LHS"
  INNER JOIN "codesets" ON ("LHS"."code" = "codesets"."code")
) AS "q01"
WHERE ("visit_year" = {year}.0)
GROUP BY "codeset_id";

-- daily_doses: a list of drugs left-joined to the facts
SELECT "drug_class", SUM("doses") AS "doses", SUM(CAST(("doses" IS NULL) AS INTEGER)) AS "unlisted"
FROM (
  SELECT "prescriptions".*, CAST("dose_mg" * "days_supply" AS DOUBLE PRECISION) / "daily_dose_mg" AS "doses"
  FROM "prescriptions"
  LEFT JOIN "drug_list" ON ("prescriptions"."drug" = "drug_list"."drug")
) AS "q01"
WHERE (EXTRACT(year FROM "start_date") = {year}.0)
GROUP BY "drug_class";

-- cross_join_years: mid-year populations, from copy_inline() and cross_join()
SELECT "year", "sex", COUNT(*) AS "n"
FROM (
  SELECT "persons".*, "RHS".*
  FROM "persons"
  CROSS JOIN (
    SELECT CAST("year" AS INTEGER) AS "year", CAST("midyear" AS DATE) AS "midyear"
    FROM (VALUES (2015, '2015-07-01'), (2018, '2018-07-01'), (2021, '2021-07-01'), (2024, '2024-07-01')) AS "drvd"("year", "midyear")
  ) AS "RHS"
) AS "q01"
WHERE ("enrol_date" <= "midyear") AND ("exit_date" >= "midyear") AND (("year" - "birth_year") >= {age}.0)
GROUP BY "year", "sex";

-- quintile_mortality: ntile() of each participant's mean, joined to deaths
SELECT "quintile", COUNT(*) AS "n", SUM(CAST(NOT(("death_date" IS NULL)) AS INTEGER)) AS "deaths"
FROM (
  SELECT "LHS".*, "death_date"
  FROM (
    SELECT "q01".*, NTILE(5) OVER (ORDER BY "mean_result", "participant_id") AS "quintile"
    FROM (SELECT "participant_id", AVG("result") AS "mean_result" FROM "labs" WHERE ("test" = '{test}') AND (NOT(("result" IS NULL))) GROUP BY "participant_id") AS "q01"
  ) AS "LHS"
  INNER JOIN "persons" ON ("LHS"."participant_id" = "persons"."participant_id")
) AS "q01"
GROUP BY "quintile"
ORDER BY "quintile";

-- distinct_days: distinct() pairs in a sample by remainder
SELECT "year", COUNT(*) AS "n"
FROM (
  SELECT "q01".*, EXTRACT(year FROM "lab_date") AS "year"
  FROM (SELECT DISTINCT "participant_id", "lab_date" FROM "labs" WHERE (("participant_id" % 10.0) = {digit}.0)) AS "q01"
) AS "q01"
GROUP BY "year";
