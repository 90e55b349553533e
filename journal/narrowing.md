# Top-N, percentiles and expressions

Lowering everything to grouping sets made one scanner and one merge serve every aggregate, and the
mini-cubes too. It was also slow wherever it made millions of groups. On 10 million rows the `top_n`
and `statistics` classes ran at 12 and 20 statements a second beside the better peer's 5 and 20, in a
run where ordinary classes ran at 700.

Figures are ms of CPU a statement in the nodes and coordinator of a five-node cluster, on a machine at
a load of 90 to 350. CPU times differed by about a third between sittings.

## Top-N

| Step | One client, 14 statements | Six clients |
|---|---|---|
| group everything, merge, select | 554 | |
| bucket totals, then only the fullest buckets | 244 | 294 |
| buckets numbered by themselves, and hashed from a table by code | 169 | 100 |

(One client's scan is spread over 40 threads, each with its own buckets.)

Options that weren't built:

- Each node sends its own top, and a second round fills the gaps. That saves the merge, but the
  coordinator was only a tenth of the cost. The rest was hashing on the nodes.
- Bound a pair by the totals of its two keys alone, which needs no new operator. With Zipf's law on
  both keys, the members that could reach the bar have most of the rows.

The first version sent buckets through the general expression path. Reading labels for every row and
numbering 65,536 values then cost more than the totals did. Making the hash a sum over the keys let
each level's share be tabulated by code.

Keys that include the participant don't suit buckets: a participant's visits in a year are fewer than
a bucket's rows. They don't need them either, since each slice can drop its own groups.

## Percentiles

The median of a measure whose values are all different made a group for every row. Four such
statements averaged 770 ms. Counting by bin first, and then collecting only the wanted bins, took 89.

Sending unhashed lists of values would have been simpler and was estimated at a similar cost here, but
it moves every selected row to the coordinator, which can't work at 1.5 billion.

## Expressions

| `width_bucket` of a double, three statements | ms |
|---|---|
| branch-free loops, compiled for each target and left to the vectoriser | 378 |
| explicit vectors | 120 |

The compiler reported dozens of vectorised loops, so it looked done. Those over doubles weren't among
them, and NULLs, stored as 0, made their tests for underflow unpredictable. The kernels now handle only
ordinary values and flag the rest. A flagged column is redone a row at a time, by the only code that knows
PostgreSQL's error rules.

A long formula of one column is now worked out once for each of its values, while there are under
4,096. The same three statements then took 65 ms. With a branch-free numbering of keys besides, the
`measure_expr` class under six to eight clients went from 111 ms to 65, and `statistics` from 77 to
between 54 and 65. What is left of them is mostly reading and summing the measures.

## What is still slow

One statement each, with DuckDB on two threads over the same rows in memory:

| ms of CPU | Shellcube | DuckDB |
|---|---|---|
| quartiles of `cost` by region | 189 | 1,148 |
| a median under `ROLLUP` | 286 | 2,018 |
| `count(DISTINCT diagnosis_code)` by region | 268 | 1,458 |
| `count(DISTINCT provider)` by clinic | 344 | 1,194 |
| `count(DISTINCT cost)` by year | 1,683 | 1,096 |
| top pairs by average | 1,095 | 2,503 |
| top pairs by sum, NULLs first | 983 | 2,279 |

The last three make hundreds of thousands of groups on each of 40 threads. A distinct count of a measure
wants a bitmap of values for each group instead of a hidden key. An average has no bound that a bucket
could give.
