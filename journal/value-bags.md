# Percentiles in one scan

Figures are ms of CPU a statement, over all processes, from 32 clients on 10 million generated rows.
The machine was at a load of 30 to 100, and repeats differ by a fifth. A plain `GROUP BY region` with a
count and a sum took 12 to 19 in the same sittings. The filters choose about two thirds of the rows.

## The problem

`statistics` was the one class below five times the better peer. Its medians took two scans
([narrowing.md](narrowing.md)), and both went through the general path: a `BIN` column, a hashed key and
a hashed pair for each row. The profile was flat, with 13% in its largest entry, so tuning had little to
work on. `mode` and `count(DISTINCT)` of a wide measure hashed a group for nearly every row, and lost to DuckDB.

## Options

| Option | Why not |
|---|---|
| Keep two scans, with kernels for the bins | The second still reads the filter, the keys and the measure. Estimated at 1.7 plain queries at best |
| A round on a sample, which gives each group's window to the real scan | Nodes need a window for each group, so groups need names that all agree on. And a round trip |
| Send every value | Fine at 10 million rows, impossible at 1.5 billion |
| A sketch | Not exact |

None of those was built. Slices are fair samples, so each thread can be its own sampler. After its first
slice it keeps a window of ranks around the wanted one, and counts the rest. What it knows is exact, and
merges by intersecting windows. The only risk is that the true rank falls outside, which the coordinator
can see, and mends with a wider window. A message is about 16√n values a group at any level of the merge
tree. The two-scan plan is in `experiments/percentile-bins`.

Without a window the same bag serves `mode` and `DISTINCT`: append, sort with Highway's VQSort, and merge
sorted lists. A narrow range of values is counted in a histogram instead, one addition a row.

## Steps

| By region | Two scans | First version | Select, don't sort | Runs of one group | Ship unsorted |
|---|---|---|---|---|---|
| Median of `cost` | 61 | 46 | 48 | 29 | 25 |
| Its quartiles | 72 | 131 | 137 | 64 | 59 |
| Its median under `ROLLUP` of two keys | 71 | 233 | 128 | 85 | 70 |
| Its median by `site`, thousands of groups | 667 | 407 | 415 | 383 | 208 |

**The first version made quartiles twice as slow.** Comparing a row with its group's window was
estimated at 3 cycles, and took about 2 ns, once for each window. Sorting the rows into runs of one group
first costs one such step in all, and each window is then a vector comparison.

**Its histogram was too eager.** With one or two groups, a million cells of `cost` fitted the budget, and
were read and cleared after every slice. That was a quarter of the `ROLLUP`.

**Sorted windows were the wrong thing to send.** With one client, 40 threads each sorted a window, and
the merges walked them one value at a time while the client waited. Unsorted, a merge is a filter and a
selection. The benchmark's medians went from 22 ms to 11 with one client, though the load differed too.

## The margin

Independent rows would need about 5 standard deviations. A participant's rows are alike and share a
slice, so 16 was chosen. Of 48 percentiles of `cost`, `lab_value` and `weight_kg`, by eight keys and with
one client, which is the worst case, none missed. Of 32 of a value that is fixed, or nearly, for each participant, 22
did, and all were settled by a second scan. Growing the margin by 4 rather than 8 settled them as well,
with less to merge where groups were few.

The margin could be measured instead, from how far the slices' own percentiles differ. That would save
the second scan for heights and birth weights, and is untried.

## What is left

`count(DISTINCT lab_value)`, where every value differs, went from 1,950 to 350 and `count(DISTINCT cost)`
from 820 to 200. They are still 10 to 25 plain queries, and every value reaches the gateway. At 1.5 billion rows
that needs the values split among the nodes by hash, which nothing in the gather does today.
