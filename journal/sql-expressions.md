# Any expression, on nodes that know only integers

Figures are from 1 million generated rows on three nodes, with the 32-core machine at a load of 90 to
140. They are minima of three to seven runs.

## The problem

Nodes have no text, no numerics and no PostgreSQL. Analysts write `date_trunc`, `region || sex` and
`cost / minutes`, and expect PostgreSQL's answer to the last decimal. An expression over one level is
easy: evaluate it for each member and send a look-up table. That leaves three cases: several
columns, measures, and a member that raises an error although the filter excludes it.

## Options

**Group by the underlying columns and finish in PostgreSQL.** It takes one request, but each
aggregate then needs a second stage. Distinct counts and percentiles have none, short of shipping
their values.

**Count the rows that reach failing members**, with an extra aggregate. It solves only the third case.

**Ask first.** One request finds the different inputs among the rows that can reach the expression.
PostgreSQL evaluates those, and the real request looks them up. This solves all three cases with
every aggregate, and errors arise exactly where PostgreSQL would raise them.

We chose to ask first. It also means that the planner needs no list of supported functions, since
anything that isn't volatile can be pushed. The price is a second scan: grouping by `region || sex`
took 21 core-ms on the nodes, against 3 for `region`.

## Where asking first is bad

We expected it to be no worse than streaming, since there are never more inputs than rows. That was
wrong. `sum(cost / duration_min)` has 778,311 different inputs in a million rows:

| Method | Elapsed |
|---|---|
| Ask first, then look up | 3,631 ms |
| For scale, streaming one column of those rows | 176 ms |
| PostgreSQL's division, reproduced on the nodes in 18-digit parts | 74 ms |

So the arithmetic that people apply to measures has operators of its own. What remains on the slow
path is rarer, such as `max` of a numeric quotient, and is limited to 2 million inputs.

Those parts still cost 1,257 ms of CPU on 10 million rows, or 73 plain queries. We guessed that 128-bit division was the
cost, but dividing in 64 bits where possible left 1,140. Long division in vectors of doubles, six digits at a step, takes 212.
It is exact while the divisor is below 2^32, and other rows go the old way. Each of the four parts still starts from the operands.

## Sixty-four bits

`big * 1.5` is a numeric that may not fit. Bounding the digits from the column types would send every
`bigint` down the slow path, though real values are small. Instead the engine reports an overflow,
and the backend compiles again with all arithmetic left to PostgreSQL. The second answer is right, or
is PostgreSQL's own error.

Two cases were still refused: such a sum with `DISTINCT`, and one for each participant. Both now use the
limbs of a plain sum. Different numbers can share a limb, so for `DISTINCT` each limb is summed with its
number's position in the low digits, and the positions are taken out afterwards.

## The sign of zero

An exact sum has one zero, and PostgreSQL's sum of only `-0`s is `-0`. A flag in the sum would have had
to pass through the kernels, the merge and the stored cubes, which lack it. But the sum is `-0` exactly
when it is zero and the maximum is `-0`, and cubes have the maximum. Asking for it always would tax every
sum of doubles, so the statement is asked again only if its answer has a zero sum. That doubles the cost
of such a statement. A participant's sum inside a cohort can't be inspected, so it always pays for the maximum.

Bins such as `floor(x / 10)` now work the same way. They read the measure a second time to count its
`-0`s. Now `-0` is left as a group of its own, and the careful form runs only if that group appears.

## Scales

`sum(coalesce(cost, 0))` prints `0` if every cost is NULL, and `0.00` otherwise. A numeric whose rows
differ in scale therefore carries a second term, and a sum adds its maximum. `CASE ... ELSE 0` is
common enough to avoid that: it becomes a filtered sum and a count, at 3.9 core-ms against 10.4 for
`avg(coalesce(cost, 0))` on the general path.

## The shape of a term matters

| Core-ms on the nodes | Before | After | Change |
|---|---|---|---|
| Key `CASE WHEN cost < 50 THEN 'a' ELSE 'b' END` | 16.5 | 7.1 | look-ups of constants folded |
| Key `width_bucket` of a double | 26.2 | 13.2 | the rounding case found by bisection, not by computing the bucket twice |
| `corr(cost, duration_min)` | 41.1 | 17.1 | the integers used, not their casts |
| `sum(cost - reimbursed), avg(cost * 3 + duration_min)` | 12.0 | 5.8 | the columns summed, and the sums combined afterwards |
| Key `floor(lab_value / 10)` | 9.2 | 6.9 | a count of `-0`s decides how zero prints, not a maximum of the key |

The last two gain nothing under a narrow filter, where reading the columns dominates.

## Cost for each member

Backend CPU for a whole statement, over 13,462 codes or 4,018 dates:

| Expression | µs |
|---|---|
| `LIKE 'DX01%'`, by look-up | 354 |
| `LIKE '%01%'` | 2,203 |
| A regular expression | 5,014 |
| `date_trunc('month', ...)` as a key | 750 |

These results are not cached between statements. A cache in each backend would save a lone client 1 to 6
ms on a repeated expression. It was left out: `date_trunc` of a date depends on the time zone, users'
functions can be replaced, and 250 backends would each hold a copy.

On the nodes, a quarter is settled by the bits of the month, so a key now reads only the planes that can
change its look-up. That took statements keyed by `date_trunc` or `extract` from 33 to 36 ms of CPU down to 27 to 30.

## Checking it

`tests/sql_grammar.py` nests casts, CASE, quotients, cohorts and joins at random, and the text of each
answer is compared with an ordinary table's. 10,000 statements gave no difference. With two of the
3,000 rows removed from the ordinary table, 12 of the first 100 did. The test suite runs 300.
