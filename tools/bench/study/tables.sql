-- DuckDB makes the study's rows from these views. A row depends only on the seed and its own number.

-- Uniform in [0, 1), and independent for each purpose.
CREATE MACRO draw(n, purpose) AS (hash(xor(hash(n), hash(purpose || '{seed}'))) >> 11) / 2 ** 53;
CREATE MACRO below(n, purpose, bound) AS floor(draw(n, purpose) * bound)::integer;
CREATE MACRO skewed(n, purpose, bound) AS floor(draw(n, purpose) ** 2 * bound)::integer;
-- How many facts a participant has: geometric, so that some have none and a few have many.
CREATE MACRO how_many(n, purpose, mean) AS
    least(999, floor(ln(1 - draw(n, purpose)) / ln(mean / (mean + 1))))::bigint;
-- Half of a participant's facts are within a few months, and the rest at any time under observation.
CREATE MACRO some_day(n, id, purpose, since, until) AS least(until, CASE
    WHEN draw(id, purpose || 'near') < 0.5
    THEN since + below(n, 'episode', until - since) + skewed(id, purpose, 180)
    ELSE since + below(id, purpose, until - since) END);
CREATE MACRO diagnosis(category, detail) AS
    ['I10', 'E11', 'J45', 'F32', 'M54', 'I25', 'N18', 'J44', 'I48', 'E78', 'I50', 'K21', 'I21',
     'C50', 'F41', 'I63', 'M17', 'J18', 'E66', 'C34', 'G30', 'K70', 'S72', 'E10'][category + 1]
    || '.' || detail;

CREATE VIEW people AS
SELECT n, 1000000000000 + n * 7919 + below(n, 'id', 7919) AS participant_id,
       DATE '2012-01-01' + skewed(n, 'enrol', 2900) AS enrol_date,
       least(DATE '2025-12-31', enrol_date + 200 + below(n, 'exit', 9000)) AS exit_date
FROM range({participants}) AS numbers(n);

CREATE VIEW persons AS
SELECT participant_id, ['F', 'M'][1 + below(n, 'sex', 2)] AS sex,
       1930 + below(n, 'birth', 70) AS birth_year,
       ['North', 'South', 'East', 'West', 'Central', 'Islands'][1 + skewed(n, 'region', 6)] AS region,
       nullif(below(n, 'deprivation', 6), 0) AS deprivation, enrol_date, exit_date,
       CASE WHEN exit_date < DATE '2025-12-31' AND draw(n, 'dies') < 0.4 THEN exit_date END AS death_date,
       CASE WHEN draw(n, 'weighed') < 0.9 THEN 17 + (below(n, 'bmi', 60) + skewed(n, 'more', 60)) / 4 END AS bmi
FROM people;

CREATE VIEW visits AS
SELECT participant_id, id AS visit_id,
       some_day(n, id, 'visit', enrol_date, exit_date) AS visit_date,
       year(visit_date)::integer AS visit_year,
       ['primary', 'outpatient', 'emergency', 'inpatient'][1 + skewed(id, 'type', 4)] AS visit_type,
       'site ' || (10 + skewed(CASE WHEN draw(id, 'away') < 0.3 THEN id ELSE n END, 'site', 40)) AS site,
       diagnosis(skewed(CASE WHEN draw(id, 'new') < 0.6 THEN id ELSE n END, 'dx1', 24), skewed(id, 'detail', 10)) AS dx1,
       CASE WHEN draw(id, 'second') < 0.5 THEN diagnosis(skewed(id, 'dx2', 24), skewed(id, 'detail2', 10)) END AS dx2,
       ((2000 + skewed(id, 'cost', 300000)) * 0.01)::decimal(12, 2) AS cost,
       CASE WHEN visit_type = 'inpatient' THEN 1 + skewed(id, 'stay', 20) ELSE 0 END AS stay_days
FROM (SELECT *, n * 1000 + unnest(range(how_many(n, 'visits', {visits}))) AS id FROM people);

-- Results are multiples of a quarter, so their sums are exact in any order.
CREATE VIEW labs AS
SELECT participant_id, id AS lab_id, some_day(n, id, 'lab', enrol_date, exit_date) AS lab_date,
       ['hba1c', 'egfr', 'ldl', 'sbp'][1 + skewed(id, 'test', 4)] AS test,
       CASE WHEN draw(id, 'lost') >= 0.03 THEN
           CASE test WHEN 'hba1c' THEN 25 WHEN 'egfr' THEN 35 WHEN 'ldl' THEN 80 ELSE 105 END
           + (below(n, 'level', 160) + below(id, 'result', 80)) / 4 END AS result
FROM (SELECT *, n * 1000 + unnest(range(how_many(n, 'labs', {visits} / 2))) AS id FROM people);

CREATE VIEW prescriptions AS
SELECT participant_id, id AS rx_id, some_day(n, id, 'rx', enrol_date, exit_date) AS start_date,
       ['statin', 'antidiabetic', 'antihypertensive', 'antidepressant', 'anticoagulant'][1 + kind] AS drug_class,
       ['atorvastatin', 'simvastatin', 'metformin', 'gliclazide', 'ramipril', 'amlodipine', 'sertraline',
        'citalopram', 'warfarin', 'apixaban'][1 + 2 * kind + skewed(id, 'drug', 2)] AS drug,
       [28, 30, 56, 90][1 + below(id, 'supply', 4)] AS days_supply,
       [5, 10, 20, 40][1 + below(id, 'dose', 4)] AS dose_mg
FROM (SELECT *, skewed(CASE WHEN draw(id, 'other') < 0.4 THEN id ELSE n END, 'class', 5) AS kind
      FROM (SELECT *, n * 1000 + unnest(range(how_many(n, 'rx', {visits} / 2))) AS id FROM people));

-- The analyst's own tables: a fifth of the participants, all of them, and entries in three cohorts.
CREATE VIEW cohort AS
SELECT participant_id, enrol_date + below(n, 'episode', exit_date - enrol_date) AS index_date,
       ['treated', 'comparator'][1 + below(n, 'arm', 2)] AS arm
FROM people WHERE draw(n, 'cohort') < 0.2;

CREATE VIEW baseline AS
SELECT participant_id, enrol_date + 180 AS index_date, (1 + below(n, 'weight', 16)) / 4 AS weight
FROM people;

CREATE VIEW phenotypes AS
SELECT 1 + entry // 2 AS cohort_definition_id, participant_id AS subject_id,
       some_day(n, n * 6 + entry, 'entry', enrol_date, exit_date) AS cohort_start_date,
       least(exit_date, cohort_start_date + 30 + below(n * 6 + entry, 'length', 700)) AS cohort_end_date
FROM people, range(6) AS entries(entry)
WHERE draw(n, 'phenotyped') < 0.3 AND draw(n * 6 + entry, 'enters') < 0.3;

CREATE VIEW code_list AS
FROM (VALUES ('diabetes', 'E10', 1), ('diabetes', 'E11', 1), ('heart disease', 'I2', 1),
             ('infarction', 'I21', 1), ('heart failure', 'I50', 1), ('stroke', 'I63', 1),
             ('lung disease', 'J4', 1), ('kidney disease', 'N18', 2), ('cancer', 'C', 2),
             ('dementia', 'G30', 1), ('liver disease', 'K70.3', 3), ('hiv', 'B20', 6))
     AS list(condition, prefix, points);

CREATE VIEW codesets AS
SELECT (1 + category % 8)::integer AS codeset_id, diagnosis(category, detail) AS code
FROM range(16) AS categories(category), range(8) AS details(detail);

CREATE VIEW age_bands AS
FROM (VALUES ('0-39', 0, 39), ('40-54', 40, 54), ('55-69', 55, 69), ('70-84', 70, 84), ('85+', 85, 120))
     AS bands(band, low, high);

CREATE VIEW drug_list AS
FROM (VALUES ('atorvastatin', 20), ('simvastatin', 30), ('ramipril', 5), ('sertraline', 50),
             ('warfarin', 8), ('apixaban', 10)) AS list(drug, daily_dose_mg);
