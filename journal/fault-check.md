# Checking the promises under faults

## The problem

The models and simulations check decisions, and the cluster tests check one fault at a time. Neither
runs the real processes under several faults at once while facts change. The question was how to
judge millions of answers from such a run without trusting the system under test.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to check order | A general linearizability search; or have each answer name its epoch | Each statement selects `shellcube.epoch()` beside its answer. The answer must equal DuckDB's at that epoch, so the label can't lie, and order is then one sort and a running maximum |
| What each epoch holds | Ask `shellcube.batches`; or use only acknowledgements | Acknowledgements. Every change is repeated until it has one. A repeated erasure prints the latest epoch and not its own, so erasures run one at a time and fill the gaps in order |
| The client | `shellcube-drive`; psycopg; libpq through ctypes; 100 lines of the protocol | The last. The driver keeps a client on one gateway, doesn't log which, and holds its log in memory. The separate machines have no Python packages |
| Partitions | TCP proxies; a namespace for each member; one namespace with nftables | One namespace, with a group id for each member. Members keep their own addresses and ports, and either direction of either side's connections can be dropped |
| A slow disk | Throttling a loop device; `LD_PRELOAD`; `strace --inject` | strace attaches to a running process and reaches the static etcd. It doesn't slow reads through `mmap` |

Only the chosen options were built.

## Wrong guesses about the checker

- **Random partitions would expose a stale read.** To test that, I built a gateway and nodes whose
  quorum was one witness of five. It passed 28 faults, and then 134 with seven splits of the
  cluster. No split had lasted over 3.2 s, so the majority side had hardly committed anything, and the
  stranded gateway's clients were all waiting for slices. Splits now last 13 s or more, and most leave
  a gateway with two nodes. The same build then failed within 93 faults, with 16 stale reads.
- **Any acknowledged change shows that loads go on.** Erasures could fail over to another builder and
  loads could not, so an 87 s stall of all loads passed. The check now counts batches.
- **Every partition is a fault.** Some cut members that never talk. One now counts only if it dropped
  a packet.

## What it found

No run of an unaltered build gave a wrong, partial, mixed or older answer, or lost a batch. All the
defects cost availability.

| Seen | Cause | Outcome |
|---|---|---|
| On a healthy cluster, every scan at one epoch failed after 10 s (seeds 101 and 104) | A load that lost its race to a move committed without copying its files to the shard's new holders, so no node had a whole slice | Fixed: the copy is made against every parent version |
| Those statements failed although repair had mended the slice within a second | They followed newer layouts only within their epoch, and the next load had ended it | Fixed |
| A load stalled for exactly 60 s (103), a statement got no reply for 23 s (102), and a node never took its emptied disk back (104) | A query that opened a vanished file called the store's listener under its own lock. Stacks confirmed this for the last; the others are inferred. The node still answered probes | Fixed, and a request that a live node sits on is now hedged again |
| One node cut off from the other nodes, but not from the loader, stopped all loads (104) | Each retry chose it as the only builder again | Partly fixed: a retry has a reserve builder, and a small load then takes about 40 s. With two such nodes no batch committed in 90 s, which still fails the check |
| A transaction on an older epoch failed with 08006 (106) | One copy of its file was flipped, repair passed over it since the latest version didn't need it, and a split took the other two | Not fixed. It is a stated limit, and the check still flags it |

## Runs

All were on one 32-core machine. It was very busy during the first six, which ran on successive builds
and checkers. Seeds 101 and 102 count partitions that dropped nothing, and 104 ended at its stall.

| Seed | Clients | Faults | Answers checked | Epochs | Violations |
|---|---|---|---|---|---|
| 101 | 250 | 486 | 554,101 | 592 | 5 statements |
| 102 | 60 | 197 | 153,049 | 1,317 | 1 statement |
| 103 | 30 | 368 | 92,792 | 674 | none; the 60 s stall was found by reading the record |
| 104 | 250 | 247 | 787,989 | 709 | 245 statements, and no recovery |
| 105 | 60 | 464 | 275,601 | 1,356 | none |
| 106 | 250 | 500 | 1,198,441 | 795 | 1 statement |
| 201 | 250 | 243 | 322,129 | 384 | none |
| 202 | 250 | 224 | 346,788 | 374 | none |
| 203 | 250 | 236 | 348,636 | 402 | none |

The last three ran side by side on the build with all the fixes. The stall with two half-connected nodes
came from three more short runs that injected only such partitions. No run has used separate machines
or real power loss. `history record` is written for that, and has been tried only on one machine.
