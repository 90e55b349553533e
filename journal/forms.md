# What each form costs beside a plain GROUP BY

An analyst shouldn't have to know which SQL the engine likes, so every form should cost about what a
plain `GROUP BY` does over the same rows. The aim was twice the CPU at most. Of the 53 forms below, 39 meet it.

`experiments/forms/costs.py` made the table, and `forms.toml` beside it has both statements of each row. The plain one has
the same filter, reads the same columns and gives few groups. Figures are ms of CPU a statement in the nodes,
coordinator and backends, with cubes and the result cache off: the median of three rounds, in each of which four
clients run it under four weak filters. The table has 10 million rows of seed 23 on three nodes, and the work was tuned on
seed 1. The machine was at a load of 43 to 50. An earlier run, at a load of up to 150, gave ratios within about a fifth of
these. The script doesn't check answers: the comparison tests do.

| Class | Form | ms | Plain, ms | Ratio |
|---|---|---|---|---|
| across_visits | `IN` a cohort | 18.6 | 19.9 | 0.9 |
| across_visits | `IN` an `EXCEPT` of two | 19.6 | 28.4 | 0.7 |
| across_visits | The size of an `INTERSECT` | 14.1 | 19.4 | 0.7 |
| across_visits | Two visits joined on the participant | 12.9 | 13.5 | 1.0 |
| across_visits | Another visit within 90 days | 96.2 | 37.1 | **2.6** |
| per_participant | Visits a participant, as a histogram | 12.5 | 12.5 | 1.0 |
| per_participant | Ever A and never B | 29.2 | 21.3 | 1.4 |
| per_participant | First A before first B | 34.3 | 28.0 | 1.2 |
| per_participant | Five aggregates a participant | 95.2 | 50.7 | 1.9 |
| per_participant | By participant and sex, then by sex | 48.3 | 15.8 | **3.1** |
| per_participant | By participant and year, then by year | 161.9 | 18.3 | **8.9** |
| per_participant | First visits, by `row_number` | 68.6 | 27.1 | **2.5** |
| level_expr | Key `date_trunc` | 20.2 | 14.6 | 1.4 |
| level_expr | A regular expression over 13,000 codes | 25.6 | 20.3 | 1.3 |
| measure_expr | `sum(cost * duration_min)` | 22.2 | 19.5 | 1.1 |
| measure_expr | `avg(lab_value / weight_kg)` | 31.9 | 29.8 | 1.1 |
| measure_expr | `avg` of a numeric quotient | 254.2 | 20.6 | **12.3** |
| measure_expr | `sum(CASE ...)` | 16.1 | 19.8 | 0.8 |
| measure_expr | `count(DISTINCT CASE ...)` | 14.2 | 19.8 | 0.7 |
| measure_expr | Key `floor(cost / 100)` | 21.8 | 13.4 | 1.6 |
| measure_expr | Key `floor(lab_value / 10)` | 19.2 | 19.3 | 1.0 |
| measure_expr | Key `width_bucket` of a numeric | 27.3 | 13.2 | **2.1** |
| measure_expr | Key `width_bucket` of a double | 33.5 | 18.7 | 1.8 |
| statistics | Median of `duration_min` | 17.2 | 13.2 | 1.3 |
| statistics | Median of `cost` | 22.0 | 13.2 | 1.7 |
| statistics | Median of `lab_value` | 24.6 | 19.6 | 1.3 |
| statistics | Quartiles of `cost` | 28.1 | 13.1 | **2.1** |
| statistics | Median under `ROLLUP` of two keys | 29.9 | 17.5 | 1.7 |
| statistics | Median by `site` | 94.1 | 26.6 | **3.5** |
| statistics | `mode` of `duration_min` | 18.1 | 12.9 | 1.4 |
| statistics | `mode` of `diagnosis_code` | 49.2 | 39.6 | 1.2 |
| statistics | `mode` of `cost` | 44.0 | 13.8 | **3.2** |
| statistics | `count(DISTINCT diagnosis_code)` | 36.0 | 41.0 | 0.9 |
| statistics | `count(DISTINCT cost)` by year | 27.9 | 13.0 | **2.2** |
| statistics | `count(DISTINCT lab_value)` by year | 185.2 | 19.5 | **9.5** |
| statistics | `stddev(cost)` | 21.7 | 13.4 | 1.6 |
| statistics | `stddev(lab_value)` | 27.3 | 21.5 | 1.3 |
| statistics | `corr(lab_value, weight_kg)` | 36.3 | 30.9 | 1.2 |
| statistics | `bool_and` and `bool_or` | 16.4 | 24.6 | 0.7 |
| window | A window over aggregates | 13.8 | 14.3 | 1.0 |
| window | Under two subqueries | 14.1 | 14.3 | 1.0 |
| own_table | `IN` 3,000 codes | 19.5 | 17.0 | 1.1 |
| own_table | A join to 3,000 codes | 35.7 | 20.7 | 1.7 |
| own_table | A join to 5,000 participants | 22.0 | 19.4 | 1.1 |
| top_n | Top participants by sum | 30.3 | 19.5 | 1.6 |
| top_n | Top participant-years by sum | 47.4 | 18.5 | **2.6** |
| top_n | Top diagnoses and sites by count | 76.5 | 54.5 | 1.4 |
| top_n | By sum | 96.3 | 61.8 | 1.6 |
| top_n | By sum, NULLs first | 34.1 | 66.6 | 0.5 |
| top_n | By average | 102.4 | 62.1 | 1.6 |
| top_n | By average, with `HAVING` | 355.8 | 62.2 | **5.7** |
| drill_through | Drill-through, the 100 dearest facts | 39.5 | 13.1 | **3.0** |
| drill_through | Drill-through, any 100 facts | 3.2 | 14.5 | 0.2 |

Read the ratios with the plain column. `count(*), sum(cost)` by region takes 13 ms, and a plain query costs more as it
reads more. Where a form reads `diagnosis_code`, the plain one takes its `max` or filters on it, and `max` of a label is dear. So the tops
of diagnoses and sites are 3 to 8 times those 13 ms, apart from the one with `HAVING`. They are still far below fetching every pair, which
took 674 ms when it was first measured.

## The misses

| Form | Where the time goes |
|---|---|
| A numeric quotient | PostgreSQL's 16 or more digits, by long division, for each row. A quotient of doubles costs 1.1 |
| Parts of participants | hashing each participant and key. A year makes several times the parts that sex does |
| First visits | a pass for the date and one for each column that is read, which compares every fact with its participant's values |
| Within 90 days | not profiled. It sorts each participant's dates, and searches them for each fact |
| The dearest facts | three requests: a sample, the leading values, and the rows |
| Medians of many groups, `mode` and `DISTINCT` of a wide measure | see [value bags](value-bags.md), which also has worse cases than these |
| Tops by average with a weak `HAVING`, and of participant-years | see [narrowing](narrowing.md) and [many groups](many-groups.md) |

Three more are at 2.1 or 2.2, which is within the noise of the aim.

## What changed

These are from seed 1, before and after, on a machine at a load of 40 to 120. Other work on the scan landed in between.

| Form | Before, ms | After, ms | Change |
|---|---|---|---|
| Two visits joined on the participant | refused | 13 | the second is only tested: see [the planner](sql-pushdown.md) |
| Another visit within 90 days | 1,606 | 92 | it streamed both sides |
| First visits | refused | 63 | it streamed every fact |
| Ever A and never B | 36 | 22 | plain arrays for each participant |
| First A before first B | 39 | 30 | the same |
| Five aggregates a participant | 135 | 87 | the same, in one pass |
| A join to 5,000 participants | 36 | 17 | a bitmap of hashes before each search |
| `avg` of a numeric quotient | 1,257 | 212 | division in vectors |
| The 100 dearest facts | 164 | 32 | a bar from the first request's rows |

"First A before first B" had been put down to its two passes, at four times a plain query. That was a wrong guess. Against a
plain query with the same two `FILTER`s it was 1.4, and the profile showed the rest in the general aggregator's cells, which are
built for few groups with many rows. A new least value is rare there, so it is a branch, and for a participant with 20 facts that
branch is often mispredicted. Aggregates now share a pass only where their filters are the same. With different filters
there is little to share, and each would lose its own pruning of fragments.

## The backend

On the mixed workload, PostgreSQL has 49% of a backend's CPU, the kernel 22% and the extension 11%. The largest function
outside the kernel is the parser's, at 4%. We found nothing worth taking.
