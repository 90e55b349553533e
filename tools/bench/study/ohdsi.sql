-- Questions in the style of OHDSI's cohort generator: codesets, numbered events, and criteria as counted joins.

-- primary_events: the first event of a codeset, with prior observation
select YEAR_OF.index_year, COUNT(*) as person_count
from (
  select P.person_id, CAST(EXTRACT(YEAR FROM P.start_date) AS INTEGER) as index_year
  from (
    select E.person_id, E.start_date, row_number() OVER (PARTITION BY E.person_id ORDER BY E.start_date ASC, E.event_id) ordinal
    from (
      select vo.participant_id as person_id, vo.visit_id as event_id, vo.visit_date as start_date
      from visits vo JOIN codesets cs on (vo.dx1 = cs.code and cs.codeset_id = {codeset})
    ) E
  ) P
  JOIN persons OP on P.person_id = OP.participant_id and P.start_date >= OP.enrol_date and P.start_date <= OP.exit_date
  WHERE (OP.enrol_date + {days}*INTERVAL'1 day') <= P.start_date AND P.ordinal = 1
) YEAR_OF
GROUP BY YEAR_OF.index_year;

-- entry_from_any_domain: the earliest of a diagnosis, a drug or a result
select F.domain_id, COUNT(*) as person_count
from (
  select E.*, row_number() OVER (PARTITION BY E.person_id ORDER BY E.start_date, E.domain_id) ordinal
  from (
    select participant_id as person_id, visit_date as start_date, 'Condition' as domain_id from visits
    where dx1 in (select code from codesets where codeset_id = {codeset})
    UNION ALL
    select participant_id, start_date, 'Drug' from prescriptions where drug_class = 'antidiabetic'
    UNION ALL
    select participant_id, lab_date, 'Measurement' from labs where test = 'hba1c' and result >= {hba1c}.0000
  ) E
) F
WHERE F.ordinal = 1
GROUP BY F.domain_id;

-- at_least: entries with at least so many visits before them
select COUNT(*) as event_count, COUNT(DISTINCT CQ.person_id) as person_count
from (
  select 0 as index_id, cc.person_id, cc.event_id
  from (
    select p.person_id, p.event_id
    from (select participant_id as person_id, rx_id as event_id, start_date from prescriptions where drug_class = '{drug_class}') p
    JOIN (select participant_id as person_id, visit_date as start_date from visits) A on A.person_id = p.person_id
      AND A.start_date >= (p.start_date + -{days}*INTERVAL'1 day') AND A.start_date <= (p.start_date + 0*INTERVAL'1 day')
  ) cc
  GROUP BY cc.person_id, cc.event_id
  HAVING COUNT(cc.event_id) >= {few}
) CQ;

-- exactly_none: entries with no earlier event of a codeset, as a counted outer join
WITH qualified_events AS (
  select participant_id as person_id, 1 as event_id, MIN(start_date) as start_date
  from prescriptions where drug_class = '{drug_class}' GROUP BY participant_id
)
select COUNT(*) as person_count
from (
  select p.person_id, p.event_id
  from qualified_events p
  LEFT JOIN (
    select q.person_id, q.event_id
    from qualified_events q
    JOIN (select vo.* from visits vo JOIN codesets cs on (vo.dx1 = cs.code and cs.codeset_id = {other_codeset})) A
      on A.participant_id = q.person_id AND A.visit_date < q.start_date
  ) cc on p.person_id = cc.person_id and p.event_id = cc.event_id
  GROUP BY p.person_id, p.event_id
  HAVING COUNT(cc.event_id) = 0
) CQ;

-- criteria_group: at least two of three criteria
WITH qualified_events AS (select participant_id as person_id, index_date as start_date, arm from cohort)
select G.arm, COUNT(*) as person_count
from (
  select E.person_id, E.arm
  from qualified_events E
  INNER JOIN (
    select 0 as index_id, p.person_id from qualified_events p
    JOIN visits A on A.participant_id = p.person_id AND A.visit_type = '{setting}' AND A.visit_date <= p.start_date
    GROUP BY p.person_id HAVING COUNT(A.visit_id) >= 1
    UNION ALL
    select 1 as index_id, p.person_id from qualified_events p
    JOIN labs A on A.participant_id = p.person_id AND A.lab_date >= (p.start_date + -{days}*INTERVAL'1 day')
    GROUP BY p.person_id HAVING COUNT(DISTINCT A.test) >= 2
    UNION ALL
    select 2 as index_id, p.person_id from qualified_events p
    JOIN persons A on A.participant_id = p.person_id
    WHERE EXTRACT(YEAR FROM p.start_date) - A.birth_year >= {age}
  ) CQ on E.person_id = CQ.person_id
  GROUP BY E.person_id, E.arm
  HAVING COUNT(index_id) >= 2
) G
GROUP BY G.arm;

-- inclusion_mask: attrition, as a bit for each rule that is met
WITH inclusion_events AS (
  select 0 as inclusion_rule_id, c.participant_id as person_id from cohort c
  JOIN persons p on p.participant_id = c.participant_id WHERE p.sex = '{sex}'
  UNION ALL
  select 1, c.participant_id from cohort c
  WHERE EXISTS (select 1 from labs m where m.participant_id = c.participant_id and m.lab_date <= c.index_date)
  UNION ALL
  select 2, c.participant_id from cohort c
  WHERE NOT EXISTS (select 1 from prescriptions d where d.participant_id = c.participant_id
                    and d.drug_class = '{drug_class}' and d.start_date < c.index_date)
)
select MG.inclusion_rule_mask, COUNT(*) as person_count
from (
  select Q.participant_id, CAST(SUM(coalesce(POWER(cast(2 as bigint), I.inclusion_rule_id), 0)) AS BIGINT) as inclusion_rule_mask
  from cohort Q LEFT JOIN inclusion_events I on I.person_id = Q.participant_id
  GROUP BY Q.participant_id
) MG
GROUP BY MG.inclusion_rule_mask
ORDER BY 1;

-- drug_eras: eras by counting the starts and ends that are open
WITH exposures AS (
  select participant_id as person_id, rx_id, start_date, start_date + days_supply as end_date
  from prescriptions where drug_class = '{drug_class}'
), era_ends AS (
  select person_id, event_date - {gap} as end_date
  from (
    select person_id, event_date, SUM(change) OVER (PARTITION BY person_id ORDER BY event_date, change DESC ROWS UNBOUNDED PRECEDING) as still_open
    from (
      select person_id, start_date as event_date, 1 as change from exposures
      UNION ALL
      select person_id, end_date + {gap}, -1 from exposures
    ) RAWDATA
  ) E
  WHERE E.still_open = 0
), ended AS (
  select x.person_id, x.start_date, MIN(e.end_date) as era_end_date
  from exposures x JOIN era_ends e on x.person_id = e.person_id and e.end_date >= x.start_date
  GROUP BY x.person_id, x.rx_id, x.start_date
)
select COUNT(*) as era_count, COUNT(DISTINCT person_id) as person_count, AVG(era_end_date - era_start_date) as mean_days
from (select person_id, MIN(start_date) as era_start_date, era_end_date from ended GROUP BY person_id, era_end_date) ERAS;

-- condition_eras: eras for each codeset, by a window over a window
select codeset_id, COUNT(*) as era_count, MAX(occurrences) as most_occurrences
from (
  select person_id, codeset_id, group_idx, COUNT(*) as occurrences
  from (
    select person_id, codeset_id, SUM(is_start) OVER (PARTITION BY person_id, codeset_id ORDER BY start_date, is_start DESC ROWS UNBOUNDED PRECEDING) group_idx
    from (
      select vo.participant_id as person_id, cs.codeset_id, vo.visit_date as start_date,
        case when LAG(vo.visit_date) OVER (PARTITION BY vo.participant_id, cs.codeset_id ORDER BY vo.visit_date) + {gap}*INTERVAL'1 day' >= vo.visit_date then 0 else 1 end is_start
      from visits vo JOIN codesets cs on vo.dx1 = cs.code
    ) ST
  ) GR
  GROUP BY person_id, codeset_id, group_idx
) ERAS
GROUP BY codeset_id;

-- cohort_exit: the earliest of a fixed period, the end of observation and a censoring event
select F.reason, COUNT(*) as person_count, AVG(F.end_date - F.index_date) as mean_days
from (
  select I.participant_id, I.index_date, CE.end_date, CE.reason,
    row_number() over (partition by I.participant_id order by CE.end_date, CE.reason) as ordinal
  from cohort I
  JOIN (
    select participant_id as person_id, CAST(index_date + {days}*INTERVAL'1 day' AS DATE) as end_date, 'offset' as reason from cohort
    UNION ALL
    select participant_id, exit_date, 'observation' from persons
    UNION ALL
    select participant_id, visit_date, 'censored' from visits where dx1 in (select code from codesets where codeset_id = {other_codeset})
  ) CE on I.participant_id = CE.person_id and CE.end_date >= I.index_date
) F
WHERE F.ordinal = 1
GROUP BY F.reason;

-- nested_criteria: a diagnosis that a drug follows, after an admission
select COUNT(DISTINCT C.participant_id) as person_count
from visits C
JOIN codesets cs on (C.dx1 = cs.code and cs.codeset_id = {codeset})
WHERE EXISTS (
  select 1 from prescriptions D
  where D.participant_id = C.participant_id AND D.start_date >= C.visit_date AND D.start_date <= (C.visit_date + {days}*INTERVAL'1 day')
    AND EXISTS (select 1 from visits V where V.participant_id = D.participant_id AND V.visit_type = 'inpatient' AND V.visit_date < D.start_date));

-- confirmed_result: a low result that a later one confirms
select p.sex, COUNT(*) as person_count
from (
  select A.participant_id, MIN(B.lab_date) as start_date
  from labs A JOIN labs B on B.participant_id = A.participant_id AND B.test = A.test AND B.lab_date >= (A.lab_date + {gap}*INTERVAL'1 day')
  WHERE A.test = 'egfr' AND A.result < 60.0000 AND B.result < 60.0000
  GROUP BY A.participant_id
) C
JOIN persons p on p.participant_id = C.participant_id
GROUP BY p.sex;

-- new_users: first use of a class, with a washout, by drug and decade of age
select C.drug, CAST(FLOOR((EXTRACT(YEAR FROM C.start_date) - P.birth_year) / 10) AS INTEGER) as age_group, COUNT(*) as person_count
from (
  select de.*, row_number() over (PARTITION BY de.participant_id ORDER BY de.start_date, de.rx_id) as ordinal
  from prescriptions de where de.drug_class = '{drug_class}'
) C
JOIN persons P on C.participant_id = P.participant_id
WHERE C.ordinal = 1 AND C.start_date >= (P.enrol_date + {days}*INTERVAL'1 day')
GROUP BY 1, 2;

-- incidence_rate: outcomes and time at risk, for saved entries
select T.cohort_definition_id, COUNT(*) as entries, SUM(T.is_case) as cases, SUM(T.time_at_risk) / 365.25 as person_years
from (
  select c.cohort_definition_id, case when MIN(o.visit_date) is null then 0 else 1 end as is_case,
    COALESCE(MIN(o.visit_date), c.cohort_end_date) - c.cohort_start_date as time_at_risk
  from phenotypes c
  LEFT JOIN (select vo.participant_id, vo.visit_date from visits vo JOIN codesets cs on vo.dx1 = cs.code where cs.codeset_id = {other_codeset}) o
    on o.participant_id = c.subject_id and o.visit_date > c.cohort_start_date and o.visit_date <= c.cohort_end_date
  GROUP BY c.cohort_definition_id, c.subject_id, c.cohort_start_date, c.cohort_end_date
) T
GROUP BY T.cohort_definition_id;

-- binary_covariates: who had each diagnosis before entry
select covariate_id, COUNT(*) as sum_value,
  COUNT(*) / (1.0 * (select COUNT(*) from phenotypes where cohort_definition_id = {target})) as average_value
from (
  select DISTINCT LEFT(vo.dx1, 3) as covariate_id, c.subject_id, c.cohort_start_date
  from phenotypes c INNER JOIN visits vo on c.subject_id = vo.participant_id
  WHERE vo.visit_date <= (c.cohort_start_date + 0*INTERVAL'1 day') AND vo.visit_date >= (c.cohort_start_date + -{days}*INTERVAL'1 day')
    AND c.cohort_definition_id = {target}
) by_row
GROUP BY covariate_id;

-- temporal_covariates: drugs in periods around entry
select tp.time_id, de.drug_class, COUNT(DISTINCT c.subject_id) as sum_value
from phenotypes c
INNER JOIN prescriptions de on c.subject_id = de.participant_id
INNER JOIN (
  select 1 as time_id, -365 as start_day, -31 as end_day UNION ALL select 2, -30, -1 UNION ALL select 3, 0, 30 UNION ALL select 4, 31, 365
) tp on de.start_date <= (c.cohort_start_date + tp.end_day*INTERVAL'1 day') AND de.start_date + de.days_supply >= (c.cohort_start_date + tp.start_day*INTERVAL'1 day')
WHERE c.cohort_definition_id = {target}
GROUP BY tp.time_id, de.drug_class;

-- comorbidity_index: the distribution of a weighted score at entry
select arm, MIN(score) as min_value, MAX(score) as max_value, AVG(1.0 * score) as average_value, STDDEV(score) as standard_deviation
from (
  select participant_id, arm, SUM(points) as score
  from (
    select DISTINCT c.participant_id, c.arm, k.condition, k.points
    from cohort c
    INNER JOIN visits vo on c.participant_id = vo.participant_id
    INNER JOIN code_list k on SUBSTRING(vo.dx1, 1, LENGTH(k.prefix)) = k.prefix
    WHERE vo.visit_date <= (c.index_date + {gap}*INTERVAL'1 day')
  ) weighted
  GROUP BY participant_id, arm
) scored
GROUP BY arm;

-- cohort_overlap: a saved cohort against one that is defined in place
select SUM(case when T.subject_id is not null and C.subject_id is not null then 1 else 0 end) as in_both,
  SUM(case when C.subject_id is null then 1 else 0 end) as target_only,
  SUM(case when T.subject_id is null then 1 else 0 end) as comparator_only
from (select DISTINCT subject_id from phenotypes where cohort_definition_id = {target}) T
FULL OUTER JOIN (select DISTINCT participant_id as subject_id from prescriptions where drug_class = '{drug_class}') C
  on T.subject_id = C.subject_id;

-- index_breakdown: codes on the day of entry, in either position
select cs.codeset_id, COUNT(*) as concept_count, COUNT(DISTINCT c.participant_id) as subject_count
from cohort c
INNER JOIN visits vo on vo.participant_id = c.participant_id AND vo.visit_date = c.index_date
INNER JOIN codesets cs on cs.code IN (vo.dx1, vo.dx2)
WHERE c.index_date < TO_DATE(TO_CHAR({year},'0000')||'-'||TO_CHAR(12,'00')||'-'||TO_CHAR(31,'00'), 'YYYY-MM-DD')
GROUP BY cs.codeset_id;
-- duckdb
select cs.codeset_id, COUNT(*) as concept_count, COUNT(DISTINCT c.participant_id) as subject_count
from cohort c
INNER JOIN visits vo on vo.participant_id = c.participant_id AND vo.visit_date = c.index_date
INNER JOIN codesets cs on cs.code IN (vo.dx1, vo.dx2)
WHERE c.index_date < make_date({year}, 12, 31)
GROUP BY cs.codeset_id;

-- pathway_steps: the first three drugs after entry
select step_1, step_2, step_3, COUNT(*) as person_count
from (
  select subject_id, MAX(case when ordinal = 1 then drug_class end) as step_1,
    MAX(case when ordinal = 2 then drug_class end) as step_2, MAX(case when ordinal = 3 then drug_class end) as step_3
  from (
    select c.subject_id, de.drug_class, DENSE_RANK() OVER (PARTITION BY c.subject_id ORDER BY MIN(de.start_date)) as ordinal
    from phenotypes c JOIN prescriptions de on de.participant_id = c.subject_id AND de.start_date >= c.cohort_start_date
    WHERE c.cohort_definition_id = {target}
    GROUP BY c.subject_id, de.drug_class
  ) steps
  GROUP BY subject_id
) paths
GROUP BY step_1, step_2, step_3;

-- yearly_incidence: first events among those at risk in each calendar year
select cy.calendar_year, p.sex, COUNT(*) as at_risk,
  SUM(case when EXTRACT(YEAR FROM o.start_date) = cy.calendar_year then 1 else 0 end) as cohort_count
from persons p
INNER JOIN generate_series({year}, 2025) cy(calendar_year)
  on EXTRACT(YEAR FROM p.enrol_date) <= cy.calendar_year AND EXTRACT(YEAR FROM p.exit_date) >= cy.calendar_year
LEFT JOIN (
  select vo.participant_id, MIN(vo.visit_date) as start_date
  from visits vo JOIN codesets cs on (vo.dx1 = cs.code and cs.codeset_id = {codeset}) GROUP BY vo.participant_id
) o on o.participant_id = p.participant_id
WHERE o.start_date is null OR EXTRACT(YEAR FROM o.start_date) >= cy.calendar_year
GROUP BY cy.calendar_year, p.sex;

-- self_controlled: events while exposed and at other times, in people who have both
select SUM(exposed_events) as exposed_events, SUM(all_events - exposed_events) as unexposed_events, COUNT(*) as case_count
from (
  select vo.participant_id, COUNT(*) as all_events,
    SUM(case when EXISTS (
      select 1 from prescriptions de where de.participant_id = vo.participant_id AND de.drug_class = '{drug_class}'
        AND vo.visit_date >= de.start_date AND vo.visit_date <= de.start_date + de.days_supply) then 1 else 0 end) as exposed_events
  from visits vo
  WHERE vo.visit_type = '{setting}' AND vo.participant_id IN (select participant_id from prescriptions where drug_class = '{drug_class}')
  GROUP BY vo.participant_id
) cases;

-- count_distribution: quartiles of visits for each person, from cumulative counts
WITH raw_data AS (
  select b.participant_id, COUNT(vo.visit_id) as count_value
  from baseline b LEFT JOIN visits vo on vo.participant_id = b.participant_id AND vo.visit_date >= b.index_date AND vo.visit_type <> '{setting}'
  GROUP BY b.participant_id
), accumulated AS (
  select count_value, SUM(COUNT(*)) OVER (ORDER BY count_value) as so_far, SUM(COUNT(*)) OVER () as total
  from raw_data GROUP BY count_value
)
select MIN(case when so_far >= .25 * total then count_value end) as p25_value,
  MIN(case when so_far >= .50 * total then count_value end) as median_value,
  MIN(case when so_far >= .75 * total then count_value end) as p75_value, MAX(count_value) as max_value
from accumulated;

-- sampled_cohort: a fixed number of people, in the order of a hash
select vo.visit_type, COUNT(*) as record_count
from (
  select participant_id, ROW_NUMBER() OVER (ORDER BY MD5(CONCAT(CAST(participant_id AS VARCHAR), '{digit}'))) as rn
  from persons where sex = '{sex}'
) S
JOIN visits vo on vo.participant_id = S.participant_id
WHERE S.rn <= 100
GROUP BY vo.visit_type;
