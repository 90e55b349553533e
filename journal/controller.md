# The controller

## Moves only add holders

**Problem.** A node answers for a shard only with all its files, and holders are listed per file. Moving
file by file can leave a shard with three copies of everything and no node that can answer. So can a
load that planned its homes before a move and commits after it.

Switching a whole shard in one commit avoids the first, but must be given up whenever a load has added a
file meanwhile, so steady loads would starve it. Instead a copy adds a holder, and a later version drops
the spares once three nodes are *seen* to have everything. Repair, draining, going home from a substitute
and rebalancing became one planner with no stored progress. The load's side is handled in its commit,
which copies its new file to the shard's complete replicas.

## Heartbeats are pulled, by all three controllers

Pushing would need every node to track the leader, and there is none while the catalog is down, which is
when `status` matters. Pulling costs a node three small requests a second, and a new leader already knows
who is silent. Silence is added up in steps of at most 3 s, so a paused controller gives up nobody.

For a mass restart, the first idea was to hold repair while many nodes are silent. The last two to return
would then be past their grace the moment the hold ended. Counting silence 40 times slower has no such
edge, and still gives up a dead rack. With all of 100 local nodes killed for 25 s, no version was committed.

## Cost at 1,000 nodes

CPU time on a busy machine, best of five, for 8,192 slices of three runs. The state is 1.08 MB, the root
307 bytes, and a health report about 50 kB before the nodes' disks are listed.

| Step | ms |
|---|---|
| Encode, decode, copy the state | 2.7, 8.6, 5.7 |
| Check a commit's files | 2.6 |
| Check the ring and homes | 1.0 |
| Plan copies; plan compaction and splits | 1.8; 1.9 |
| List and audit every node's files | 5.2 |
| Health report | 8.9 |

That is small enough to plan from scratch twice a second, so nothing is incremental and no state is a delta.

## What the checks found

- **A split undid a change of homes** (simulation, seed 5). It gave the new slices the homes from its plan.
  The ring had shrunk, so no more splits were wanted, and homes aren't reassigned while slices are of two
  sizes: a drained node kept its files for good. Splits now take the current homes, and always finish.
- **A copy could vanish unnoticed** (seed 362). A wipe lost a file, a late write from an ended change
  brought it back with an old tag, and a late order to clean deleted it. A controller that looked in between
  would count it for as long as the node ran. Every file is now asked about again each minute.
  With both mended, 12,000 seeds pass.
- **Repair needed the catalog** (cluster test). Two nodes with old disks lacked files that the state said they
  held, and no node was complete. Giving them back needs no commit, so any controller now does it.
- **A load that lost its race to a move stranded its file** (history checker). It copied its file to the
  shard's new nodes only when it also asked its holders again, which a quick retry skips. Scans of that epoch
  failed. It now does so against every parent, and waits rather than commit a shard that no node can answer for.
- **The state lived on three witnesses** (by reading). The command for three lost witnesses would have had
  nothing to read one time in ten. One copy is now on another node.

## Repairing old versions

A pinned version's state can't be changed, so it can't list new holders. Refilling only the holders that
it names would mend a flipped bit, but not a node that is gone. Carrying retired files in the latest state
would need a commit for each pin, and a new format. Instead both sides use one rule: an old file belongs on
its shard's present homes. The controller lists such files as a make-believe state, which the usual planner
repairs, and a gateway tries those homes when the old holders fail. That is safe because a node answers only
for the exact files named. It runs on the cleaner's thread, so that no copy of withdrawn facts is ordered
after their purge.

## Nodes that only the loader reaches

The loader's probes said nothing about links between nodes, so each load first failed on such a builder.
Avoiding the builders that had failed would still cost one failed attempt for each, in every load. Now each
node probes seven others before a plan is made, and the worst connected are left out until no link is broken.
The cut-off nodes would then have fallen behind for as long as the cut lasted, so whoever orders a copy
carries it if the node can't fetch it. With two of six nodes cut off, the earlier build had not finished the
test after 150 s. It now takes 33 s in all, on a busy machine, and the load needs no second attempt.

## Timed waits followed the calendar

On separate machines, twelve transactions lost their files with no disk at fault. It looked like the missing
repair of old versions, and wasn't. The failures came in three bunches, each on a gateway whose clock had
just been set a day ahead and back. conda-forge's C++ headers are configured without
`pthread_cond_clockwait`, so `wait_for` becomes a calendar deadline, and the thread that records pins slept
for a day. Leases and heartbeats used the same wait. The local fault runs never showed it, since `faketime`
leaves the kernel's clock alone. One compile definition fixes it, and the build now fails without it.

## A node's disks drifted apart

On 400 machines the fullest disk had 1.05 times the mean, until 108 shards went home from substitutes. It then stayed
at 1.30, though the fullest node had 1.08. I had assumed that placing each new slice on the emptiest disk was enough.
But the slices that later leave may be mostly on one disk.

Telling a node which files are only visiting would mend substitutes, but not a change of the ring or a replaced
disk. So a node now moves a slice between its disks when their counts differ by two. The first version kept clean-up
and a move apart with a lock. A hung disk would then have taken every writing thread, one order at a time. Instead a
clean-up that overlaps a move reports itself incomplete, and is sent again.

The same run had its busiest nodes in unbroken stretches of the ring. A table has few cube fragments, and each
was placed just clear of the one before. They now go evenly round it, so that queries have idle neighbours to turn to.

## Limits of placement and repair in 0.5.0

Nodes get equal parts of the data until one of them is half full. From then on, each set of three homes gets a part in proportion to its smallest node, so a small node doesn't fill before the rest.
Nodes of one size are made neighbours if the ring could then hold a tenth more. One or two large nodes gain nothing.
The parts stay equal if any nodes have a file system in common.

A new node is filled before it takes over any queries, since it can then receive at full speed. Growth copies 1.0 to 1.3 times the new nodes' even part of the data, or 1.7 times if they are all on one machine and so can't be neighbours.

- An older version gets no stand-in for a full home.
- While two neighbours are lost, every query needs the third home of the shards that they both held, which is also the only source for their repair.
- A shard with an awaited home is neither compacted nor split, and doesn't count as misplaced.
