# Upkeep that follows the change

After a year of nights, a node hashed all its runs inside the first query after a start, a backup read its whole epoch again, and a new layout stopped loads for as long as it took to read the table.

## A start

| Option | Verdict |
|---|---|
| A record of verified files on each node | Another file to write on full disks |
| **A seal of each file's end in the state** | Chosen. It adds 10 bytes a file, and old files have none until they are rewritten |

That alone changed nothing in the test: the first query still brought in all 73 MB of the copies that it read. The disk's read-ahead was 8 MiB, so one fault read a whole run. A node whose
largest file is not cached at its start now reads for a minute as one that is short of memory does. The same query then brought in 2.4 MB, of the nodes' 219.

## Backups

A fixed share each night, such as a thirtieth, would read more than the night copies once the table is a year old. So a backup verifies as many bytes as it has copied, from where the last one stopped.
By estimate that goes round 4.5 TB in about 54 nights. A file that has been written to since the last backup is verified at once, which a `stat` shows.

## Splits and layouts

Both are built under no lock, and take the table's for their last step. Holding the lock of compaction would deadlock: a withdrawal queues behind it, and the last step behind the withdrawal.

A split then splits the runs that its slices have gained. A layout can't go by files, since compaction may have merged new rows into old runs, so it marks the old batches and builds a delta from the rest.
A removal meanwhile makes it start again under the lock, so it can't be put off for good.

## Periods

Cutting every run by year would give a small slice a run for each year of its history, and every scan would pay. So a run is cut only when compaction makes it too large to be merged again, and
only years that fill an eighth of a run get their own. Late facts stay with the runs that are still being merged. A load is never cut.

Two loads of 9 million narrow facts, over three years with 2% late ones, were merged into 128 runs in 32 slices. Retracting one year deleted 32 of them and wrote none.

## Disks

A node knows which of its copies are read without being told, so it counts scans for each slice. Those with over half of the highest count are evened first, and the others even out the totals.
Nodes are [evened by their size](year-of-nights.md#nodes-of-different-sizes) too.
