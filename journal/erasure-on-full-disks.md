# Erasing without room for a second copy

This way has since become the only one: see [mark, then purge](mark-then-purge.md).

A retraction touches every slice, and so does a withdrawal of a few thousand people. Both wrote all their new runs
before one commit swapped them in, so they failed once disks were two thirds full. On full disks even `drop` failed, since
its commit stores a state.

| Way | Verdict |
|---|---|
| Commit a few slices at a time, each as an epoch | Not built. A participant is in one slice, so a withdrawal would be whole for each person. A batch would be seen half gone |
| Delete one replica to make room for its new version | Not built. Files would have two copies meanwhile, and two faults would lose them |
| Always mark first, and rewrite later | One path instead of two. But cubes hold the marked rows, so every withdrawal would send dashboards to scans until they were rebuilt |
| One commit if it fits, and otherwise mark and rewrite in rounds | Chosen |

The mark is a filter that the gateway adds to each cuboid, so nodes needed no change. The filter goes first, because an erased row must not raise
a division by zero either. A cuboid with one row for each entity needs more than a filter: somebody whose only facts were retracted
must have no row, so it gains a count of the remaining facts.

The controller does the rounds, and the command returns after the mark. Rounds wait for clean-up, which waits for open
transactions, and the acknowledgement should not. It also means that a killed command leaves nothing half done.

A restore uses the same mark for what was erased after its backup. Before, it committed the old tables and then withdrew
from them, so the administrator could see those facts in between, or for good if the command died there.

## Room

Free space is counted by device. The nodes of a local cluster share one, and counting it once for each disk would
promise ten times what there is. A quota doesn't show in the free space at all, so a round that meets a full disk halves the next one.

For the commit itself, refusing data writes near the limit would not be enough, since another program can fill the disk.
So each disk holds a file whose only use is to be deleted. It is small, 256 KiB unless states are large.

## Measured

`test_full_disks.py` has three nodes, each on a tmpfs of its own that is shrunk until it is 90% full. It withdraws a third of
the people and then retracts a batch that shares their runs, kills the controllers, and checks seven kinds of query against their
epoch all along. Then it fills the disks to the last block, withdraws and drops. The whole test took 66 and 73 s on a busy
machine, and fails with 0.2.0.

That test's table is narrow, and each node has one disk. With 330,000 full-width facts on five nodes of two disks, the first
withdrawal was never purged. There were four causes:

- A failed round was tried again at once. That tagged its files as new, so clean-up never took them. It now waits 12 s.
- The dictionary was 2.7 MB, mostly one file, and a disk had 1 MB free. Files are now a sixteenth of it, and a round commits those that fitted.
- A slice was a tenth of its disk, as it always is with the least number of slices. A run can now be rewritten in pieces.
- Free space was reported every 2 s, so each round planned with the room that the last had just used.

| Disks, all 90% full | One id | 499 ids | Retracting nine tenths |
|---|---|---|---|
| 5 nodes, 2 disks each, without the last of those changes | 29 s | 369 s | not timed |
| The same, with it and with shorter waits | 19 s | 180 s | 32 s |
| 3 nodes, 6 disks each, without it | 28 s | 180 s | 16 s |

Those are times to `purged`, one run each. Every command returned in 0.2 s or less. Rounds still meet a full disk now and then, and are repeated.

## The reserve in 0.5.0

`reserve` only takes up room: at least 2 MiB, or 256 KiB to 1 MiB on a disk of under 64 MiB, and enough for several states and lists of the withdrawn. A node that holds the state also keeps 30 bytes for each of a table's first 100,000 facts, up to 32 MiB or a quarter of the disk, for a long withdrawal's marks. When the disk is full, the file is cut by as much as
a state or a list needs. That lets an operator remove facts to free space. The file grows before the commit that calls for it.

Each commit stores a whole state, so a few can use up the reserve. The node then moves the states before the published one from its disks into memory, where the controller can still read those that are pinned.
They take up to an eighth of `memory_mib`, until clean-up, which puts the pinned ones back on a disk. Past that much, a commit waits 30 seconds for clean-up. A node that lacks some of its files moves none, since `recover` may need them.
