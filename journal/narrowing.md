# Top-N, percentiles and expressions

[top-n.md](top-n.md) tells what replaced the buckets described here.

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
a bucket's rows. Each slice can drop its own groups, which seemed enough. It wasn't: those were the class's
dearest statements, at 105 to 181 ms, because every slice numbered, totalled and copied out all of its
groups to keep a hundred. Now a first pass adds a double for each participant, or for each of 16 values of
the other keys, and only the participants whose bound reaches the bar are grouped. They take 27 to 45.

An average is no more than its bucket's maximum. That took the top pairs by average from 1,065 to 217.
With `HAVING count(*) >= 20` the bound is useless, as the highest averages belong to groups of one, and
trying it first only adds scans, so it isn't tried.

With one client, the coordinator's own time was 12 to 25 ms: five nodes' buckets passed the threshold for
a partitioned merge. They all come in one order, and adding them row by row takes 3. That shortcut
first went into the merge that mini-cubes use too, whose tables repeat a group, and so left groups
unmerged when two deltas had the same cells. The unit tests missed it, and a cluster test of added
columns caught it. It now serves only tables whose groups are distinct.

The second scan looked too generous, since it chose 25 to 45% of the rows. Under Zipf's law the few
hundred fullest buckets really do hold that many. What remains is mostly decoding both keys twice. A round on a
sample could name the buckets first and save one decoding, and is untried.

### The other orders

That left a cliff wherever an analyst didn't write `DESC NULLS LAST`. These are seed 7, with 24 of the
dimensions, the top 100 pairs of diagnosis and site, and 32 clients, at a load of 75. They include the backends. A plain `GROUP BY` cost
11. The earlier column made every group, except in its first three rows.

| Order | Before | After | Plan |
|---|---|---|---|
| `count(*) DESC` | 79 | 81 | buckets |
| `sum DESC NULLS LAST` | 101 | 98 | buckets |
| `avg DESC NULLS LAST` | 469 | 135 | buckets |
| `sum` | 847 | 182 | buckets |
| None, with `HAVING count(*) >= 2000` | 721 | 79 | buckets |
| `sum DESC` | 896 | 55 | first values |
| `count(*)` | 940 | 16 | first values |
| The two keys | 974 | 20 | first values |
| `avg DESC NULLS LAST`, with `HAVING count(*) >= 20` | 1,108 | 548 | [every group](many-groups.md) |

**Ties for first.** With NULLs first, 23,729 groups tie, and with a count ascending, 1.2 million. The first idea
was to group one hash partition and take any that tie there. That can't serve `ORDER BY 3 DESC, 1, 2`, and
needs a flag that old nodes and every merge would have to respect. Taking the first values of the next key
serves both, once the backend adds the keys to an order that leaves ties open. It also serves an order of keys
alone, and its filter is on the planes, where a hash would decode both keys of every row.

A label settles ties only by its rank, which makes the key a look-up. Buckets now hash those by code as well,
and the filter undoes the look-up. Ranks cost a pass over the dictionary, so they aren't made after a term
that seldom ties.

**Averages** had guessed 4 buckets for each group wanted. But only an eighth of the rows are in groups of one,
so most of the highest values are diluted. The guess failed, and the bar that it had reached let in nearly
every bucket. The guess is now 16, and a bar that would take 16 times the buckets is passed over for 4 times.

**An average under `HAVING count(*) >= 20`** has a bound on paper. A group of *n* values that averages *t* has
at least *n*(*t* − *u*) above any lower *u*. Worked out in DuckDB on seed 1, with the true bar and six values of
*u* at once, it leaves too much:

| Buckets | Kept by the count alone | Kept with the bound | Their rows |
|---|---|---|---|
| 32,768 | 100% | 99% | 100% |
| 65,536 | 100% | 71% | 90% |
| 1,048,576 | 8% | 3% | 53% |

A million buckets would be as dear to send as the groups, so it wasn't built.

## Percentiles

[value-bags.md](value-bags.md) tells what replaced this plan.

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

### Rewriting the evaluator

That evaluator still allocated and cleared a column for each operator, 16,384 rows long, and read and wrote
a byte a row for NULL. For `floor(lab_value / 10)`, clearing was 8% of the time and hashing the few
results 17%. Now temporaries are 1,024 rows of scratch memory, NULLs and conditions are bitmaps, and only
a doubtful row is redone alone. Small whole results are their own index. A key of one narrow measure is a
table by stored integer, which needs no division to a double either.

| ms, with 32 clients | Before | After |
|---|---|---|
| A plain `GROUP BY` in the same sitting | 15 | 19 |
| Key `width_bucket(weight_kg, ...)` | 40 | 24 |
| Key `width_bucket(lab_value, ...)` | 78 | 44 |
| Key `floor(lab_value / 10)` | 59 | 33 |

For wide measures, a table by the top bits of the double was considered, with mixed entries redone by
row. It needs a proof that the formula is monotone, and was estimated at no better than a vector division.

[forms.md](forms.md) has what every form costs now.
