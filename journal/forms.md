# What each form costs beside a plain GROUP BY

An analyst shouldn't have to know which SQL the engine likes, so every form should cost about what a
plain `GROUP BY` does over the same rows. This is how far that holds.

Figures are ms of CPU a statement in the nodes, coordinator and backends, with 32 clients and with cubes and
the result cache off. The table has 10 million rows of seed 7; the work was tuned on seed 1. Each form ran
under four weak filters, and is by region unless it says otherwise. The machine was at a load of 50 to 80,
each figure is one run, and repeats differ by up to a fifth. Both builds gave the same answers. The later
one also has the scan kernels' own gains, which the plain rows show.

| Form | Version 0.1.0 | Now | Times the first row |
|---|---|---|---|
| **Plain:** `count(*), sum(cost)` by region | 14 | 11 | 1.0 |
| Plain, of two measures | 20 | 15 | 1.3 |
| Plain, of a double | 22 | 18 | 1.6 |
| `IN` a cohort | 20 | 20 | 1.8 |
| `IN` an `EXCEPT` of two | 29 | 26 | 2.3 |
| Visits a participant, as a histogram | 15 | 14 | 1.3 |
| First visit of one kind before first of another | 52 | 46 | 4.0 |
| Key `date_trunc` | 26 | 16 | 1.4 |
| A regular expression over 13,000 codes | 26 | 21 | 1.9 |
| `sum(cost * duration_min)` | 29 | 16 | 1.4 |
| `avg(lab_value / weight_kg)` | 46 | 25 | 2.2 |
| `sum(CASE ...)` | 18 | 16 | 1.4 |
| `count(DISTINCT CASE ...)` of participants | 15 | 11 | 1.0 |
| Key `floor(cost / 100)` | 28 | 20 | 1.7 |
| Key `floor(lab_value / 10)` | 51 | 21 | 1.8 |
| Key `width_bucket(weight_kg, ...)` | 40 | 16 | 1.4 |
| Key `width_bucket(lab_value, ...)` | 75 | 30 | 2.7 |
| Key `CASE` of `cost` | 40 | 20 | 1.7 |
| Percentile of `duration_min` | 26 | 14 | 1.2 |
| Median of `cost` | 56 | 25 | 2.2 |
| Median of `lab_value` | 73 | 25 | 2.2 |
| Quartiles of `cost` | 70 | 69 | 6.1 |
| Median under `ROLLUP` of two keys | 80 | 81 | 7.2 |
| Median by `site` | 574 | 207 | 18.3 |
| `mode` of `duration_min` | 24 | 13 | 1.2 |
| `mode` of `diagnosis_code` | 121 | 68 | 6.0 |
| `mode` of `cost` | 926 | 163 | 14.4 |
| `count(DISTINCT diagnosis_code)` | 73 | 48 | 4.3 |
| `count(DISTINCT cost)` by year | 685 | 139 | 12.3 |
| `count(DISTINCT lab_value)` by year | 1,815 | 242 | 21.4 |
| `stddev(cost)` | 23 | 18 | 1.6 |
| `stddev(lab_value)` | 38 | 22 | 2.0 |
| `corr(cost, duration_min)` | 57 | 27 | 2.4 |
| `corr(lab_value, weight_kg)` | 69 | 30 | 2.6 |
| `bool_and` and `bool_or` | 15 | 12 | 1.0 |
| A window over aggregates | 15 | 12 | 1.0 |
| A join to 3,000 codes | 45 | 32 | 2.9 |
| Top participants by sum | 43 | 24 | 2.2 |
| Top participant-years by sum | 145 | 40 | 3.5 |
| **Plain:** `count(*)` of every diagnosis and site | 754 | 674 | 59.7 |
| Top such pairs by count | 71 | 62 | 5.5 |
| By sum | 104 | 75 | 6.6 |
| By average | 855 | 196 | 17.4 |
| By average, with `HAVING` | 895 | 963 | 85.2 |
| By sum, NULLs first | 906 | 739 | 65.4 |

A form that reads two measures, or a double of 64 bits, is fairly compared with the second or third row. By
that measure expressions, bins, moments and one percentile are within a factor of about two. These aren't:

- Several percentiles, or one for each of several grouping sets, since each has a window of its own.
- Percentiles of thousands of groups, and `mode` or `DISTINCT` of a wide column. Most values reach the gateway.
- "First before first", which makes two passes over the facts.
- A join on a level of 13,000 members, at three times the plain query.
- A top of pairs, which decodes two long codes twice. It is still a tenth of the plain query with those
  keys, unless no bound applies.

## The benchmark's classes

Statements had equal weight here, unlike in the benchmark, and cubes were off.

| Class | Version 0.1.0 | Now |
|---|---|---|
| `dashboard` | 20 | 17 |
| `level_expr` | 24 | 17 |
| `measure_expr` | 38 | 22 |
| `statistics` | 42 | 23 |
| `top_n` | 114 | 81 |
| `drill_through` | 6 | 6 |

`drill_through` was profiled and left alone. Each statement sampled was one request, and its largest cost
was filtering on the planes.
