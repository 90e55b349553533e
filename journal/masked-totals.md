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

A row of `FILTER`s with a plain aggregate is the same table turned on its side, so that aggregate is masked with any of its parts.
One `FILTER` leaves nothing to subtract. [A total that the author computes separately](bugs/total-from-another-select.md) is not recognized.
