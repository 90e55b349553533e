# A level and its ancestors as one key

Statements often group by a level and all those above it. That read a column for each, and numbered their combinations, often by hashing. A prototype saved 3% of `hard`'s scanning, and 7 to 9% of another workload's.

| Option | Verdict |
|---|---|
| Read only the finest level, and remember each label's parent | No more cache is needed. But one label with two parents, even NULL, spoils it for the whole level. Not built |
| A run gives each path as one more level, numbered in a table of the node's | The prototype. The table has no bound, and needs its own lock and account |
| **The same, but a path's label is its levels' shared codes, in 16 bits each** | Chosen. The codebooks already have all three. So a path has at most four levels |

The choice is made in `Grouper`, at its first slice, so no request changes. A later slice may lack the path: its runs may be from before an `alter`, or a level may have outgrown its codebook.
The scanner then keeps its groups so far, and goes on without paths. So does any scan of files that aren't in memory, since nothing has waited for that column.

Two copies of [one cluster](after-a-commit.md#the-causes) served the same statements at the same time. All 1,423 different statements had the same answers on both.

| Class | The nodes' CPU time, with paths over without |
|---|---|
| `hierarchy_top`, three times | 0.65, 0.71, 0.76 |
| `wide_groups`, twice | 1.03, 1.01 |
| `wide_top`; `drill_down` | 0.99; 0.99 |
| All of `hard`, in two stretches of 4,000 | 0.98, 1.02 |

So `hard` gains under 1%, which is less than the noise. It was kept for workloads that name ancestors more often, though none of those was run.
A top's census and the queues of very many groups still read each level.

A cohort's criterion that stops at each participant's first fact saved about 1% in a prototype, and wasn't built.
