# Whatever concerns one participant, on the nodes

Figures are from the study tables, on five nodes of one 32-core machine whose load was 50 to 100.

## The problem

Of 75 study questions, 4 kept their work on the nodes at 100,000 participants. Three correlated subqueries sent a request for each row, and passed
a 5 s timeout. The planner had already proved most of the rest local. Entity aggregates just couldn't say `lag`, or a join that repeats rows.

## Options

**More entity aggregates.** Each form so far had been one: first facts as a chain of minima, a time window as a count within bounds, a second
key as parts. Each brought limits of its own. We stopped there, without building another.

**Relational steps for each entity.** We chose this. Within it, these choices were only thought through, not built both ways:

| Choice | Instead of | Why |
|---|---|---|
| A step may read the row of an enclosing join | numbering outer rows, and joining back on the number | that needs a rewrite for each operator under a subquery, and the nodes can hoist what is uncorrelated |
| Columns stay expressions | a projection for each subquery | the compiler must see `avg` as a quotient to give PostgreSQL's digits |
| Terms name columns by one number, and get positions when sent | positions from the start | a probe can stop at any step, and a scan can gain a filter from a later join |
| A limit replans the statement without steps | refusing steps by a guess at the number of inputs | the guess that parts used erred towards no, and the true number is known only from the data |
| `ntile` finds its cuts by percentiles | a histogram of the keys | it holds at any number of different keys. `rank` uses the histogram, since each key needs its own value |

## What each way costs

Milliseconds of scanning over all nodes, the least of five runs, with 1 million participants and 6 million visits. Cubes and participant sets were off.

| Statement | Entity aggregates | Steps |
|---|---|---|
| A cohort by `IN` | 18 | 143 |
| A participant's count and sum | 51 | 196 |
| A first date, joined back | 124 | 515 |
| The first visit, reading one column | 118 | 254 |
| The first visit by two keys, reading three | 388 | 448 |
| A visit within 90 days of another | 69 | 61 |
| A participant's maximum as a window | 45 | 175 |
| A code list | 13 | 281 |
| A median by age band | 25 | 112 |
| `GROUP BY` participant and year | 578 | 192 |
| `GROUP BY` participant and visit type | 412 | 324 |

So entity aggregates are tried first, and the planner no longer makes parts of entities. The count within bounds is a tie, and stays.

## The study questions

At 1 million participants, 74 of 75 equal DuckDB's answers and bring the gateway little more than that. In one run with one client, 73 were no slower than
DuckDB. The other is `TABLESAMPLE`: PostgreSQL's parser refuses it on a foreign table, before any hook.

We then wrote 70 more statements at the edges. None was wrong, but 17 streamed, timed out or were refused. Ranks and totals across participants, series of
days, tops of a window, and subqueries in `HAVING` or a select list were added for them.

## What went wrong

| Fault | Found by | Cause |
|---|---|---|
| A correlated equality was lost | a study question | it was offered to a scan, which ignored it since it read an outer row |
| A cohort lost a member with no facts | random statements | the member's slice had no facts at all, so nobody scanned it |
| `any_value` ignored its window's order | the corner cases | it was compiled as a minimum |
| A large table went whole to every node | the one question slower than DuckDB | a `WITH` query that was read four times hid it |

We had assumed that a window leaves its rows in their order. It sorts them, so two copies of a `WITH` query that read different windows
could break later ties differently. A copy now keeps all its windows.
