# Waits that stay

**Problem.** In some states 0.4.0 stops answering, though most of its nodes run. Each was examined for a way to go on.

A wait is right if two pasts leave the same bytes on everything that answers, and going on in one of them would serve an older epoch.

| Wait | The two pasts | `status` says |
|---|---|---|
| The write quorum is lost in a commit's last sync | Four of seven witnesses have accepted the version, and three are silent. One of those has it too, and it may have been acknowledged. Or none has, and a gateway that is cut off with them serves its parent | which witnesses it needs |
| One of five nodes is dead after a whole stop | Nothing else happened. Or a batch went to A, B and C while D and E were down, A and B were put back from copies, and C is only late | which witness it needs |
| One disk is dead at the first start after 0.3.0 or earlier | [The disk had nothing, or the only sound record](bugs/dead-disk-without-roster.md) | which node has it, and to put an empty one in its place |

Among five nodes or more, the first takes three that are down. [Witnesses](witnesses.md#commits-that-cant-be-published) says why serving either version only moves it.

For the second, two ideas were worked through, and neither was built:

- **Mark a clean stop on each disk.** The old copies of A and B may be from an earlier clean stop, after which D and E never started. All four marks then agree.
- **Write to four of five.** Four disks would then do at a start, but loads would stop with two nodes down, which is promised too. Six nodes have both.

tests/cluster/test_lost_disks.py builds the bad past, and fails if anything is served in it.

## Waits with other reasons

| Wait | Finding |
|---|---|
| Every file of a shard is alive, but no node has them all | It takes a load with two nodes down, and a third loss before `status` is healthy again. Repair takes such shards first, and needs no operator: see tests/cluster/test_whole_copies.py. A participant's facts must be on one node to be counted, so a scan could only do the same copying. `status` advised a restore, and now names repair first |
| A transaction fails once its gateway has lost the catalog for 20 s | That gateway looks dead. Keeping its files would let a dead gateway keep every later version's too, until the disks were full. If the whole catalog is down, nothing is cleaned up, and nothing fails. [A shorter pause could fail one too](bugs/revoked-pin-of-a-paused-gateway.md), which is mended |
| An `optimize` under constant faults hadn't ended after 240 s | By reading: it waits while any file lacks its third copy, says so, and fails after `--timeout`, which is 1,800 s. That run was not repeated |
| A `create` stalled for a minute beside a rack's repair | Its [two likely causes](repair.md) are mended. `ChangeTest.UpkeepLetsACommandCommitThatHasLostARace` brings about one, and `FilesTest.AStateIsStoredWhileUpkeepTakesEveryThreadThatWritesFiles` the other. Each of its waits ends at `--timeout`, which [was counted twice](bugs/timeout-counted-twice.md) |
| Loads stalled once, perhaps when only new connections to etcd's leader failed | Not tried again. The same bound holds |

## `status` while queries hang

A gateway that can't read the latest state has called itself not ready since 0.4.0, and `status` reports that. The one sighting was on 0.3.1. tests/cluster/test_whole_copies.py now has the case.

`status --check` can't tell whom an LDAP rule admits, or whether the KDC gives tickets, without an analyst's password. Keeping one for that would be a new feature.

## The catalog's addresses

They change one at a time, and a first start needs every catalog server. Both are the price of telling [a copy from its original](copies-of-a-cluster.md), and a new cluster from one whose disks are late.
Without them, a copy's `drop` purged the original, and an empty history was founded beside a real one.
