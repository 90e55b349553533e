# One way to remove facts: mark, then purge

In 0.3.1 a removal had two paths. With room, the command rewrote runs, cubes and dictionary before it committed, and hashed every run of the table to learn which labels
were still used. Without room, it marked the rows and gave up the cubes, and its last round read the whole table. Now every removal marks, and keeps the cubes.

## The stored form

These were weighed, and only the last was built.

| Marks as | For | Against |
|---|---|---|
| A file of row positions for each slice | A scan clears bits | A retraction writes 16,384 files three times, which a full disk can't. Every merge, split and new format has to carry positions over, for each release |
| **Conditions in the state:** entities and batches | They outlast any rewrite, fit in a disk's reserve, and are what 0.3.1 stored, so nothing is migrated | Scans pay for a filter until the purge, and a long list goes with every request |

`marked_rows` counts the marked rows that runs still have. Learned cuboids vouch for themselves by the table's number of facts, so that must stay exact. A state without
it, as all earlier ones are, has given up its cubes.

## Choices

- **The filter is added where a request leaves for the slices.** It used to be added first, which hid every query from the cubes.
- **Marks overlap.** A withdrawn person's rows in a marked batch were subtracted already, so every build is told the marks. Somebody with no facts left may still have rows, and is marked too.
- **Entities and batches are apart.** An entity's mark comes off with its slice. Those slices go first, and the labels straight after them.
  The first version purged labels only when no mark was left, and took slices in order. The log of a random test showed each retraction sending it back to the first slices.
- **Labels follow the runs, not the facts.** A marked row keeps its labels, so no scan meets a value that the dictionary lacks.
- **Slices are rewritten under the lock of compaction,** so loads go on. Labels need the lock that stops loads, since a load may take up one that seems unused.
- **A run is skimmed,** with `MADV_RANDOM` and its sections' checksums, on the disk's tether. A node still hashes a run that it hasn't opened since it started.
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

So until the purge the filter costs these scans 17 to 67%, where the aim is 5%. That needs the bitmaps below.

A marked batch keeps scans from participant sets until its last slice is done. Labels count towards limits until the purge. An older test caught that: after a retraction of 13 million labels, `max(site)` is still refused until then. A load finishes
the purge and tries again, but [a replacement can't](bugs/replaced-labels-still-count.md).

## What is left

1. **Bitmaps on the nodes.** A parcel names its table's marks. The node derives a bitmap for each run, as `MarkedRows` does, keeps it in the cache, and clears it from a block's first mask.
   Participant sets are made without those rows. The gateway's filter then goes, and a long list travels once.
2. **Cubes lose rows by a negative delta.** The commit still rewrites every cube file, and rebuilds the groups if over a sixteenth of the facts go. The purge would merge the deltas instead.
3. **`retract --where` and `--replace-by`** are further kinds of mark: a condition, or a file of keys, each with the last batch that it applies to.
4. **Releases share runs.** A release sees the batches up to its last that weren't retracted by its epoch, which `batch_log` already says. The purge moves a kept batch's rows into runs of their own
   in the same slice, which the present's parcels leave out and compaction keeps apart. So the present pays no filter, a correction costs one batch, and dropping a release deletes whole files.
   One dictionary serves all. It needs step 1 first, and releases lose the frozen copy's cubes.
   To migrate, decode from each frozen copy only the batches that its origin has retracted, and feed them to the origin's slices as kept runs. Labels must go by their text, since the origin may have purged one
   and given it a new number. Until then, a withdrawal gives up each frozen copy's cubes, and reads the copy to build them again.

## A purge is no withdrawal

A purge's commit raises `erasure_version`, from which gateways inferred that shared tables had lost rows. A transaction that began after the withdrawal
could then fail with 40001. Wanting a new epoch or changed rows as well missed a deletion that makes no epoch, if the table was shared again before the gateway had seen that version.
So every withdrawal now records the serial that it leaves in `Access`, and nothing is inferred. It does so even if it deletes nothing, since a copy that has been replaced may have the person.
