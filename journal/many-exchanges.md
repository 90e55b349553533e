# Any number of exchanges

## The problem

0.4.1 exchanged a statement once, by keys that all its joins, windows and groups had in common, and never for a group alone. On 10 million facts a summary of a summary sent
6.7 million groups to the gateway, matched controls' diagnoses took 25 s, and two ranks on unrelated keys were refused. What reaches a gateway grows with the facts, so at full size all would be refused.

## Choices

Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is it planned? | On the steps, from the bottom up, after lowering everything above the local parts whole. Each step's rule is a few lines, and is checked against its own inputs | Repeating the search for common keys on the logical plan. Its joins have many members, and its columns several names, which is where wrong answers had come from |
| Who runs the stages? | Whoever is asked for one asks for the earlier ones. Cancelling and a lost node then need nothing new | The gateway, one at a time. That needs results kept between rounds, and a restart when their node is lost |
| How do chosen people reach their facts? | Their rows go to the slices, and are read there as a list with entities is | Hashing both sides would move every fact. Text ids still do that, since each table numbers them |
| How many receivers? | One for each 100,000 expected rows, and all of them after a failure | Always all: 18,000 messages on 400 nodes, where a small one needs about 550. Both numbers are counted from the grid, and weren't measured |
| Which stage goes in passes? | The largest by its estimate, and then the others | Asking the node that failed would spare some scans |
| A window with few partitions | Ranges from a sample, and each range's totals from a probe | Cuts from exact percentiles cost several scans, and any cuts give the same answer |

## Numbers

CPU seconds at 10 million facts and 322,581 people, on three one-thread nodes of 2 GiB with their gateway, beside DuckDB on three threads. The two took turns three times, under a load of 200 to 280, so wall times say nothing.
These are the least and the most, and every answer agreed.

| Question | Exchanges | Ours | DuckDB |
|---|---|---|---|
| A summary of 10 million groups | 1 | 2.8 to 3.3 | 3.0 to 3.3 |
| `EXCEPT` on three levels | 2 | 3.2 to 3.4 | 5.9 to 6.0 |
| Matched controls' diagnoses | 5 | 2.3 to 2.7 | 2.6 to 3.0 |
| The same, in `md5` order | 5 | 2.7 | 3.1 to 3.2 |
| A stratified sample's visits | 2 | 1.2 to 1.3 | 1.4 to 1.5 |
| Ranks on two unrelated keys | 2 | 5.9 to 6.5 | 11.8 to 12.6 |
| **Facts joined to their site's daily count** | 2 | 5.8 to 6.5 | 3.5 to 3.8 |
| **Numbers at risk by sex, in ranges** | 1 | 4.3 to 5.1 | 3.1 to 3.6 |

None takes twice DuckDB's CPU time, but together they take about five sixths of it, and the aim was half. Nothing has been profiled yet.

## What went wrong

- Members that were tied by the participant were joined first, as before. For `a JOIN b ON provider and day JOIN c ON participant` that exchanged 310 million pairs, and timed out at 20 s. In the written order it takes 2.4 s.
- A subquery of totals by site was computed for each of 3 million outer rows, over 3,000 rows each, and timed out at 7 s. As a join to its groups it takes 1.6 s.
- `NOT EXISTS` on two levels was left to a look-up, since PostgreSQL's estimator caps groups at a tenth of the rows. It timed out at 7 s, and takes 0.8 s exchanged.
- `ntile(10)` within 140 strata took 3.4 s by probes, and takes 0.5 s exchanged.
- An exchange above a `UNION ALL` mixes its branches, so an unsorted `LIMIT 1` took another row than PostgreSQL does. A written statement caught that, and the generators didn't, since they leave no tie open. Such a plan is now left to PostgreSQL.

Those are single runs, on a busy machine.

## Checks

Statements on new seeds, against plain PostgreSQL, with exchanges forced.

| Generator | Statements | With an exchange | Differed |
|---|---|---|---|
| Composed, on three nodes | 5,000 | 1,351, with up to eight | none |
| Composed and deep, on a grid of five or seven nodes with one down | 3,700 | 1,169, with up to eleven | none |
| Random | 32,000 | 4,548 | three, each by an error that only one side raised |

The last 1,200 composed and 12,000 random ones came after the last change. 0.4.1 differs on the same three: random seeds 14961950744, 14961964126 and 37041959704.
Another 4,000 composed statements had a mistake in a new form, which made 28 ill-typed. The rest agreed.

## Left

- Passes multiply. With nodes of 256 MiB, the summary took 4 scans and 3.3 s of CPU, and the two ranks 16 scans and 17 s, against 2.5 and 4.3 s with 2 GiB. So past a node's memory, time grows faster than the facts. Spilling pieces to disk would end that.
- One key's pairs must fit a node. [Searches](sorted-joins.md) came later, as did ranges for `lag`, `lead` and `dense_rank`.
- Sliding frames and sums of doubles still take a whole partition on one node.
- [A later entry](exchange-sizes.md) makes groups on the senders, and sizes exchanges by a sample.
- Keeping a case's pairs where they were made spares an exchange of them all. That wasn't timed: before it, risk-set sampling took 18 to 23 s of CPU.
- A strategy for many groups, or a probe, runs every stage again.
- Nothing has run on more than seven nodes.

## The finer rules of 0.5.0

- A subquery with few groups is pushed by itself and gathered, since each node can group its own facts, or a mini-cube has the groups. So is one with up to ten times more groups, if each has over 30 rows.
- Groups that are the statement's own answer take the way of large answers.

| Step | Needs |
|---|---|
| Group, window, limit | those values among its keys. Otherwise its input is exchanged by its keys |
| Join, `INTERSECT`, `EXCEPT` | both inputs spread by values that it equates. If one is spread by the participant, the other goes there |
| Correlated subquery | the same, of the outer rows and of each table in it |
| `UNION ALL` | both inputs on the slices, or both on receivers |

Senders merge a group's rows first, if it has only counts, exact sums, minimums and maximums.

A subquery of totals that is correlated only by equalities becomes a join to its groups. Any other searches the rows of its keys for each outer row.

Where ties matter, rows come in the order of their earlier owners. After two exchanges that order depends on how keys were encoded.
So a `WITH` query that is read twice, and that could choose among ties there, is computed once and stored.
