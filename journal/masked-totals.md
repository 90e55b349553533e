# Totals beside a masked cell

## The problem

Each value was masked by its own participants alone. So `GROUP BY ROLLUP (clinic)` showed a total and all but one of its parts, and
the difference was one participant's cost.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse grouping sets | Safe, but it also refuses the answers that mask nothing |
| Total only the cells that are shown | Every shown value is promised to be exact |
| Mask a second small cell | Two cells of one participant each still give a figure about two. In a `CUBE`, rows and columns can be solved together |
| Show the total if the masked cells have enough participants between them | It needs the distinct count of a union that is known only after the scan |
| Mask every group that may overlap a masked cell | Chosen |

For a set S, take the keys that it has in common with all the sets that are not within S. A row of S is masked if any row with its values
of those keys is too small. A masked cell of a set within S either contains the row, which is then too small itself, or is apart from it.
Any other masked cell differs from a shown row in one of those keys. So its facts add to nothing that is shown for that aggregate.

The test is a window over the groups, in a subquery, so `HAVING`, the query's own windows and `LIMIT` see only its result. The nodes
do the same grouping, and the gateway sorts the groups for each window. That was not timed.

The price is that one small cell masks the totals above it in a `ROLLUP`, and every total of a `CUBE`. A `WHERE` that leaves the cell out brings them back.

A row of `FILTER`s is the same table turned on its side. With three different ones, each aggregate is masked with any that PostgreSQL's `predicate_refuted_by` can't prove apart from it.
Counting the overlaps would mask less, but takes an aggregate for each pair, and tells an empty cell from a small one. All counts are taken as one kind, since columns without NULLs count alike.
A [second `SELECT`](bugs/total-from-another-select.md) of one table is refused. Failing only when a cell is masked would come after the total had been sent.

## Breaking a cohort down

| Option | Verdict |
|---|---|
| Move the condition into each aggregate's `FILTER` | Safe with no new rule, but it shows a row for every member, scans every fact, and each empty cell masks its totals |
| Leave out the groups of too few | Chosen |

A `HAVING`, an outer query or a sort key could pass such a group's key to the user's function before it is dropped. So the groups are dropped behind a security barrier.
Keys must be unable to fail, and the notice comes always. A masked total still tells that some group under it is small, as subtracting two statements would.
