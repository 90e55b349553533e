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

Two sets that aren't nested can have large groups that differ by one person. So the set of all their keys is computed too, and not shown.

## Filters

A row of `FILTER`s is the same table turned on its side. All counts are taken as one kind, since columns without NULLs count alike.

| Option | Verdict |
|---|---|
| Mask what may overlap a masked value, among three or more | 0.4.0 did. It missed two large values with a small difference |
| Mask whatever has a small part, of those into which the filters cut the facts | Five independent flags nearly always have one, though no sum of the five isolates it |
| Require enough people who pass no earlier filter | Cheap and safe, but masks the total of women and men. It is the first test, and the only one past some 30 parts |
| Compare ranks | Chosen |

A weighted sum of the values has one weight in each part. It is about few people only if that is zero in every large part, and not in some small one.
There is no such sum if the small parts add nothing to the rank of the large parts' matrix. Where the filters test measures or the rows are a cohort's, an empty part counts as small.

A [second `SELECT`](bugs/total-from-another-select.md) of one table is refused. Failing only when a cell is masked would come after the total had been sent.

## Breaking a cohort down

| Option | Verdict |
|---|---|
| Move the condition into each aggregate's `FILTER` | Safe with no new rule, but it shows a row for every member, scans every fact, and each empty cell masks its totals |
| Leave out the groups of too few | Chosen |

A `HAVING`, an outer query or a sort key could pass such a group's key to the user's function before it is dropped. So the groups are dropped behind a security barrier.
Keys must be unable to fail, and the notice comes always. Totals [don't depend on which small groups there are](bugs/rollup-tells-of-a-left-out-group.md).

## What no mask prevents

Each of two statements about 81 and 80 people must be answered, since large groups' values are promised to be exact. Refusing the second needs a record of all that each user and their friends have ever asked; blurring it breaks that promise.
An analyst's function that runs both is the same two statements, each audited. Refusing it would gain nothing, since the first answer can be typed into the second.
Padding is alike: the gateway can't know which values the analyst already knows.
