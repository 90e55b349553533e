# How a withdrawal reaches the cubes

It first read the whole table, for the reasons below. That was [later withdrawn](#subtracting-after-all).

## Reading the whole table

Only the withdrawn participants' slices lose rows, and only their runs are rewritten. The cubes are what
make every run be read. Counts and sums could be subtracted. A minimum or maximum can't, and one that a
withdrawn participant held must not stay on disk.

The plan was to subtract, and to read the table only if a removed row held one of its cell's extremes.
Counting ended it before it was built. The layout for 10 million rows has 143,000 cells with 16 extremes
each, among 333,000 participants: about seven for each participant, before ties. At 1.5 billion rows it is
0.06 each, so a week's list of a hundred would still hit some, and one hit needs the pass. Keeping each
slice's own pieces would avoid the pass, but those took 12 MB beside a run of 28.

So the pass was made cheaper. Sparse dimensions are expanded in vectors, a lone run is no longer copied,
and the cubes read rows in the run's order. Withdrawing one participant from 10 million rows fell from 30
CPU seconds on the nodes to 20 and 22, on a machine at a load of 50 to 80. That is 2 µs a row, spread over
all the nodes, however long the list is.

Repairing only the cells that lose an extreme, with a scan for each, would read far less of a large table. It was
not built. It needs exact subtraction, which an infinity in a sum doesn't allow, a second round over every slice, and
another way to learn which labels are still in use. A mistake in any of those is a wrong answer or a missed purge,
to save a weekly job that at 1.5 billion rows would take each of 400 nodes about 8 s.

## Ids with no facts

Since a withdrawal goes to every table about the same people, most of them often have nothing to remove. So the participants' own slices are now
rewritten first, and the pass is made only if they lost a row. On 3 million full-width rows, an id with no facts fell from 8.5 CPU seconds on the nodes to 0.15.
One with 55 facts went from 8.8 to 9.4, in single runs. Its slice is now read twice.

## Subtracting after all

What the plan above missed is that a lost extreme needn't be repaired. The cell can say that it is lost, and a query that meets it can scan. The mark is the
least or greatest integer, so merges and roll-ups carry it with no new code, and the withdrawn value is gone from the disk. Dropping every extreme, as learned
cuboids do, would have sent all `min` and `max` to scans after one withdrawal. A tie loses an extreme too, so a measure with few values loses many.

The other objections became fallbacks. An infinity, a lost file, or cells that don't add up to the table's rows build the groups again. Labels in use come from each run's
lists of members, which are copied and verified, without decoding its rows.

Ten million facts on three nodes, single runs at a load of about 80:

| The nodes' CPU seconds, and the command's time | Building again | Subtracting |
|---|---|---|
| One participant | 26.9, 4.2 s | 2.1, 1.3 s |
| A hundred | 51.1, 6.5 s | 32.1, 4.5 s |

A hundred participants are in most of this table's slices, whose runs must be rewritten either way. Those runs are decoded once more for the groups.
