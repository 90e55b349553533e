# One way to remove facts: mark, then purge

In 0.3.1 a removal had two paths. With room, the command rewrote runs, cubes and dictionary before it committed, and hashed every run of the table to learn which labels
were still used. Without room, it marked the rows and gave up the cubes, and its last round read the whole table. Now every removal marks, and keeps the cubes.

## The stored form

These were weighed, and only the last was built.

| Marks as | For | Against |
|---|---|---|
| A file of row positions for each slice | A scan clears bits | A retraction writes 16,384 files three times, which a full disk can't. Every merge, split and new format has to carry positions over, for each release |
| **Conditions in the state:** entities and batches | They outlast any rewrite, fit in a disk's reserve, and are what 0.3.1 stored, so nothing is migrated | A node must work out the rows once for each run |

`marked_rows` counts the marked rows that runs still have. Learned cuboids vouch for themselves by the table's number of facts, so that must stay exact. A state without
it, as all earlier ones are, has given up its cubes.

## Choices

- **Marks travel with a parcel,** whose name covers them, and the node keeps a bitmap for each run. A load shares the older runs' bitmaps, so their participant sets stay.
  At first the gateway added them to each request's filter, at the cost that is measured below.
- **Marks overlap.** A withdrawn person's rows in a marked batch were subtracted already, so every build is told the marks. Somebody with no facts left may still have rows, and is marked too.
- **Entities and batches are apart.** An entity's mark comes off with its slice. Those slices go first, and the labels straight after them.
  The first version purged labels only when no mark was left, and took slices in order. The log of a random test showed each retraction sending it back to the first slices.
- **Labels follow the runs, not the facts.** A marked row keeps its labels, so no scan meets a value that the dictionary lacks.
- **Slices are rewritten under the lock of compaction,** so loads go on. Labels need the lock that stops loads, since a load may take up one that seems unused.
- **A run is skimmed,** with `MADV_RANDOM` and its sections' checksums, on the disk's tether.
- **Every backup finishes a pending purge.** Otherwise one that is made just after a withdrawal would hold the person, which 0.3.1's didn't unless disks were full.

## What it gains and costs

`experiments/marks/removals.py` ran on a million full-width facts and three nodes, with three seeds, 0.3.1 and then this. It checked the counts. The figures are the nodes' CPU time, from best to worst.
The new build had other changes too, and no larger table was tried.

| Seconds | To the exit, 0.3.1 | Now | To `purged`, 0.3.1 | Now |
|---|---|---|---|---|
| Withdrawing one | 0.36 to 0.40 | 0.15 to 0.16 | 0.68 to 0.75 | 0.75 to 0.83 |
| Withdrawing 200 | 4.4 to 4.7 | 0.80 to 0.81 | 4.7 to 5.0 | 4.7 to 5.6 |
| Retracting 2% | 3.9 to 4.2 | 0.70 to 0.78 | 4.3 to 4.6 | 4.2 to 4.7 |

`purged` came after 8 to 13 s, against 7 to 9. On a cold table of 71 MiB, 2 MiB had been read when a withdrawal of one ended.

| Milliseconds | No marks | 200 people marked | And a batch |
|---|---|---|---|
| A count and a sum | 1.7 to 1.8 | 2.5 to 2.6 | 2.6 to 3.0 |
| People by region | 2.6 to 2.9 | 3.1 to 3.4 | 3.3 to 3.8 |

So the filter cost these scans 17 to 67%, where the aim is 5%. A marked batch also kept scans from participant sets.

## Bitmaps, conditions and keys

A `Mark` is a range of batches, with tests of levels' values or with keys. The survey that counts its facts also narrows it to the batches and slices that have any, so other slices are not even opened again.

`--replace-by` needed somewhere to keep its keys, for as long as a release keeps the old rows. Only the last of these was built.

| Keys are | Against it |
|---|---|
| In the state | A nightly load with the option may replace millions of facts |
| In a file of the table | Nodes would fetch it while a query waits, and a withdrawal would have to find the ids in it |
| The new batch's own rows | They can be retracted and purged while the mark stands. With no entity they are in other slices |
| **Rows of the same slice, under the negative of the batch's number** | A small run for each slice that loses facts. A table with no entity can't be split while it has any |

As rows, they are repaired, split, backed up and purged of the withdrawn by the code that was there. Only keys that matched are stored. At first they stayed as long as their mark, so a key could
keep a label of a purged fact that no release had. A purge now takes those that match no row which it leaves.

A condition is stored as ranges of values and label numbers. A restore can't use those, since after an earlier restore the same number may be another label. So the table logs the condition's text too.

A load now builds its batch first, and marks afterwards. A refused file used to cost the whole retraction.

The same script ran on 6 million full-width facts and three nodes of one thread, with three seeds, on four cores of a machine at a load of 100 to 250. It checked every count. Loading a night of 2% took 0.9 to 1.7 CPU seconds.

| Seconds | To the exit | Its CPU | CPU to `purged` |
|---|---|---|---|
| Withdrawing one | 0.3 to 0.5 | 0.3 to 0.4 | 1.3 to 1.5 |
| Withdrawing 200 | 1.1 to 2.0 | 2.0 to 2.3 | 13 to 16 |
| Correcting 1,000 rows | 1.4 to 2.6 | 2.1 to 3.3 | 13 to 19 |
| Retracting a night | 0.6 to 1.1 | 0.9 to 1.3 | 2.3 to 2.9 |
| Retracting a year of 4% | 1.4 to 2.1 | 2.7 to 3.2 | 13 to 17 |

Here 200 people touch every slice, as they wouldn't among thousands.

Then about 1% of the facts were marked, by scattered dates, and a release without those marks took turns with the present on the same runs. These are from two seeds, with the scan of 0.3.1.

| Scan | More CPU with the marks |
|---|---|
| One year, by clinic | -2 to 2% |
| A cohort (one seed) | 1 to 2% |
| People by region | 4 to 7% |
| A count and a sum, with no filter | 11 to 32%, since no block is whole any more |

## The cubes at the commit

Negative deltas were considered, so that a commit would write only what it takes away. They were not built. A table's groups have at most a million cells by plan, whatever its history, and the purge would
have to merge the deltas at once anyway. Withdrawing one from 6 million facts takes 0.3 CPU seconds in all. What did follow the history was the rebuilding of the groups once a sixteenth of the facts
went. A large table now subtracts those too, and gets its minima and maxima back from a new layout, which is built beside loads.

A retraction still decodes every fact that it takes. So an expired year costs a year's facts at the commit, while loads wait. Giving up the cubes would acknowledge it in seconds, but
would send every query to the scans until they were built again.

## What is left

- Every removal writes all the learned cuboids again, which is [most of its cost](year-of-nights.md#night-365) at the commit.
- The purge rewrites a run for one corrected row, and the next backup copies it. Leaving corrections to compaction would be far cheaper, but `purged` would then mean less.
- A query's limits count [removed labels](bugs/replaced-labels-still-count.md) until the purge.

## A purge is no withdrawal

A purge's commit raises `erasure_version`, from which gateways inferred that shared tables had lost rows. A transaction that began after the withdrawal
could then fail with 40001. Wanting a new epoch or changed rows as well missed a deletion that makes no epoch, if the table was shared again before the gateway had seen that version.
So every withdrawal now records the serial that it leaves in `Access`, and nothing is inferred. It does so even if it deletes nothing, since a copy that has been replaced may have the person.
