# A design for doing without etcd

Nothing here is built. The sizes are estimates.

## The problem

The cluster has two authorities. etcd puts writers in order, and the witnesses decide what has happened. No proof trusts etcd, because its members can return from old
disks and form a quorum. Much of the commit path only reconciles the two: notices, pulses, tenures, retagging, the base of ids, empty versions after an election,
`run/founded` and `reset-catalog`. An operator also has five more processes to run, and loads stop when either quorum is lost.

## Options

| Option | Verdict |
|---|---|
| Keep both | Chosen for now. [The simulator](simulator.md) now tests the reconciling code, and a removal needs the cluster to stop once |
| Trust etcd, and drop the witnesses | Every statement would wait on etcd, and two old disks could undo an acknowledged batch |
| Embed a Raft library in the nodes | It saves the processes. But Raft assumes that a disk never goes back, so the witnesses' recovery would have to be built into it |
| Let the witnesses order writers too | Proposed. They already choose between rival roots by Paxos, and already survive old and empty disks |

## Where each key would go

| In etcd today | Without it |
|---|---|
| The root, and the guard on its revision | A writer proposes a child of the published root straight to the witnesses. Rivals, which are rare today, become the ordinary way to lose a race. The loser waits a random time and edits the winner's state |
| Staging records and locks | A list of open changes in the root. Beginning a change is a commit that writes no state file, and the change's id is that version, which is never given twice. A commit is valid only if its parent lists its change |
| A change's lease | The writer tells the witnesses every two seconds that it lives, and they keep that in memory. Anybody who finds that a read quorum has not heard of it for its lifetime commits a root without it. A wrong guess costs that writer its work, and nothing else |
| The leader | An open change with a lock of its own |
| Pins | Clean-up asks each gateway. A gateway that is silent for 20 s counts as having none, as today. A command pins its base by being an open change |
| The purged version, and the outcomes of commands | Fields of the root |
| The address of a load's first part | A field of its open change |
| The spare copy of the rights | Dropped. `recover` already makes an operator confirm the rights |
| The owner, which tells a cluster from its copy | The handshake compares the controllers' addresses, as it does today with a site's own etcd |

Clean-up then reads one published root, and has both the files to keep and the horizon. A change that has ended is absent from every later root, so nothing can revive it.
That is why notices, pulses, tenures, retagging and the base of ids can all go.

## Costs and risks

- A change costs two publications where it now costs one, and an abandoned change costs two where it now costs none. Versions grow about twice as fast, so a root's 512 ancestors cover half the time.
- A root must keep within a 4 KiB block, so that full disks can't stop a commit. About 1 kB is free, which holds some 40 changes if their purposes are kept elsewhere.
- Writers who keep outbidding each other can stall. Today's claim of the next turn would become a hint that the witnesses keep in memory.
- With too few witnesses, a writer can't even queue for a lock. Today it can't commit either.
- Founding a cluster still needs a mark outside the nodes, which the controllers would keep.

About 2,000 lines would go, and 1,000 come.

## Order of work

1. Ask the gateways for their pins. This stands by itself.
2. Add the open changes to the root, and keep etcd's records beside them. Let the simulator check that the two agree.
3. Extend the Spin model of rivals to writers that have no catalog, then commit through the witnesses alone.
4. Stop starting etcd. The migration ends every open change, so it needs the cluster stopped. It should therefore come before [upgrades with no stop](rolling-upgrades.md) are promised.

It is done when the simulator passes as many seeds without its stand-in for etcd as it does today.
