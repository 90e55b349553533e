# Erasing without room for a second copy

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
