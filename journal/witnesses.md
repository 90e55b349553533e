# Witnesses that restart

**Problem.** A read takes the highest root from three of five witnesses. That is right only if a
witness never forgets, and the promises allow a node to return with an old disk, which looks exactly
like a current one. The design said "a restarted witness catches up before it answers", but also that
queries go on while the catalog is down, so the catalog can't be the only source.

## Options

| Option | Why not |
|---|---|
| Trust the disk | Two old disks and one witness that missed a write are a majority for the older epoch. Spin finds it (`WITHOUT_CATCH_UP`) |
| Memory only, catch up from the catalog | With the catalog down, a rolling restart ends all queries |
| Readers accept a caught-up majority, or all five disks | Safe and simplest. But with the catalog down, two restarts and then one death stop queries, though four witnesses are well |
| Catch up from a majority of the others | Looked obviously right, and isn't: see below |
| The same, after waiting out any write in flight | Needs a clock, and a paused machine breaks it |
| The same, with stamps | Chosen |

**The hole.** A acknowledges version 2, loses its disk, and catches up from B, D and E, none of which
has it yet. Then B and C acknowledge. The writer has three acknowledgements, two copies exist, and a
read of A, D and E goes back. The usual cure is a vector of incarnation numbers in every message, but
a wiped witness doesn't know its own number. All the writer needs to know is whether anyone recovered
*during its round*, and any recovery must have asked one of the other acknowledgers. So each witness
has one stamp that changes when it first hears from a given boot of another. The first idea was to
change it on every recovery request; a witness that polls would then starve writers. Readers keep
stamps between rounds, so a steady read is still one round trip.

**All restarted, catalog down.** Four of five looks enough, if one down and one old are the two
allowed faults. But a third fault must cost time and never an answer, so all five must be heard.

**Nodes don't talk to etcd.** They ask a controller, which reads the catalog once for all who are
waiting. A node's certificate then can't write the root, and 1,000 nodes starting are a few reads.

## Commit

Batch names were to be catalog keys. They went into the state instead. The root is then the only truth,
so a catalog that has lost everything is restored from the witnesses without risking a doubled batch,
and gateways list batches without it. The cost is that each commit rewrites them.

The design checked the holders' incarnations in the commit. That takes a catalog write at each node's
start, and misses one lost disk of twelve. The writer now asks the holders just before it commits.

"No version commits before its parent is published" was added for witness replacement, and also gave
the check for a rolled-back catalog at no further cost.

## What the checks taught

- The first model had any three restarts, one with any older disk. It passed 8 million states without
  finishing. It is now three searches: an old disk (0.29 million states), a mass restart (3.7 million)
  and a replacement (24,000). An old disk *during* a replacement passed 42 million unfinished, so only
  the simulation covers that.
- The first simulation passed 2,000 seeds, and also passed with the stamps, the all-five rule or the
  joint quorum taken out of the real code. Writes reached all five too often, and a bad state counted
  only if a reader happened to pick the bad majority. It now cuts witnesses off from writers and checks
  every majority after every step that matters. The three removals fail at seeds 323, 751 and 103, and
  the real code passes 15,000.

## A catalog that restarts from old disks

This section and the next give the rules of 0.2.0. [Quorum intersection](#quorum-intersection) replaced the
catalog's vote and the skipped numbers.

A witness used to catch up from the catalog alone. After a whole-cluster stop, three catalog members with
old disks, one witness with an old disk, and two that had missed the last commit all agreed on the older
epoch. A cluster test showed a query answered from it.

| Option | Why not |
|---|---|
| Start the catalog only once all five members are there | The three stale ones can still elect one of their own |
| Trust the catalog only while its Raft term is unbroken | Sound, but it doesn't help after a whole-cluster stop, which is the case at hand |
| Never trust it: hear all five witnesses | One machine that doesn't boot after a power cut would stop the cluster |
| Let it stand in for one witness | Chosen |

With two witnesses silent, no rule can tell a good restart from a bad one, so that case now waits, and
`node remove --lost-witnesses` ends the wait. It first asks every node for a later root than the catalog's.

There was a second hole. A version that had reached one witness, and that the catalog then lost, had its
number given to the next commit. That witness kept the wrong root, and acknowledged the right one. Comparing
hashes would detect this but not say which should win. A restart of a majority always starts a new Raft
term, so the first commit of each term now skips a number. Its writer, if it lives, finds its number among
the skipped and doesn't acknowledge. A window of milliseconds is left while the skip is being published.
Closing that needs a round of promises, as in Paxos, and wasn't built.

**The fix broke a start of 1,000 nodes.** Every node keeps a witness's record, and every one now polled the
five witnesses and walked the list of nodes while it waited. On 45 machines, no witness had caught up after
three minutes. It hadn't been tried above a dozen nodes. Nodes that aren't witnesses now back off, and catch
up from a controller, which reads the catalog and the witnesses once for all who are waiting. With 60 nodes
started before the catalog, release 0.1.0 had the same walk, and left a median of 120 sockets on a node.

## When the catalog and the witnesses are all old

Ten disks decided the epoch, however large the cluster. With five catalog members and five witnesses put back
from old copies, the other 395 nodes held the batch's files, and clean-up would delete them. A test on 13 nodes
showed a query answered from the older epoch.

| Evidence on the other nodes | Verdict |
|---|---|
| A file whose tag is above the catalog's revision | Shows that the catalog went back, but not to what it should return. Uncommitted files look the same, and the revision soon passes the tag again |
| A later state file | It may never have been committed, and two of its three holders are witnesses |
| A tag or version sent with each file | The same doubt: files are written before the commit |
| The published root itself, on every node | Chosen. Every node already kept a witness's record, so no format changed, and the evidence is also the cure |

Only the last was built. It costs each node a sync for each version, and a writer one more round trip.
Only published roots are announced, so the rule for skipping a half-published version is unchanged.

How many must be heard? All but two would stop 400 nodes after a power cut that left three dead, though
they could serve. A grace period is a clock, and machines take minutes to boot. Half of the ring needs neither,
and asks nothing new of a cluster under nine nodes, where four witnesses are half already. It is capped at 32
because five witnesses connecting to everyone is how a start of 1,000 nodes failed before. The ring is read from
the state, since a host's `cluster.toml` may list nodes that left long ago.

What is left can't be closed by any rule that lets a node stay down. If every node that answers is old or
missed the batch, each disk that is read is exactly as it would be had the batch never come.

In the model one node stands for the overlap of those told and those heard. Leaving out either the
announcement or the canvass gives a counterexample. The simulation doesn't cover the canvass.

## Found by reading

- **A witness believed any disk.** The store leaves another cluster's disk alone, but the witness read its
  root, which had a higher version, and would write over it. In a test with one such disk and two nodes down,
  the next load never finished. The witness now uses only the disks that the store has accepted.
- **A change could keep a stale base.** It read its base and then the base of change ids. If a lost root was
  put back between the two, it had the old base and the new ids, so nothing stopped its commit, and a load
  would have numbered new members against an old dictionary. The ids are now read first.

## Quorum intersection

**Problem.** Directed restarts of 0.2.0 lost an acknowledged batch with two empty nodes and one empty catalog
member. Two witnesses and two catalog members had missed the batch, and so four witnesses and a catalog quorum
agreed on the older epoch. "Let the catalog stand in for one witness" had no proof, and the simulation hid that:
whenever its catalog lied it allowed one lost disk fewer. A second run had three empty witnesses. They rightly
waited, until a gateway wrote the stale root to them and their disks no longer looked empty.

A write reaches *W* of *n* witnesses, and two disks may then go back. So *D* disks are sure to include a sound
copy only if *W* + *D* > *n* + 2. Loads must go on with two down, so *W* is at most *n* - 2, and *D* at least 5.

| Option | Verdict |
|---|---|
| Keep five witnesses, and hear all five | Sound. But one dead machine after a power cut would need an operator, where 0.2.0 did not |
| Trust the catalog when all five members are up | Not sound. The three that are stale can elect a leader first, and the others then discard their data to rejoin |
| Count the announcement to every node as the write | Sound only if a load waits for all but two of 400 nodes |
| Seven witnesses: write 5, read 3, recover from 5 | Chosen. A read asks three, as before. A whole stop now survives two dead witnesses and a dead catalog |

Only the last was built. Its price is that three of seven down stop commits, as three of five did, and three of
seven are likelier. Seven on three racks would put three on one, so such a cluster takes six. Small clusters
follow the same formula: two of three witnesses could both be lost, so there *W* is 3. A new gateway then couldn't
publish with one node down, which is why a root now says when it is known to be published.

A witness takes no root until it has caught up, so emptiness is never overwritten. Up to two empty disks count
among the five that are heard, since each uses up one of the two faults. With a third the cluster waits.

**The catalog no longer votes.** A member on a new machine can't tell a lost disk from a first start, and may
join a stale quorum with an empty log. That was left: it does no more than an old disk does, which no local rule
can detect, and the proof now assumes nothing of the catalog.

**Lineage.** Skipping a number after each election left a window in which the lost version could still be
acknowledged. It also missed a writer whose guard matches again after the catalog has gone back.

| Option | Verdict |
|---|---|
| A round of promises, as in Paxos, before each commit | A promise blocks readers' write-back, so queries would stop if the catalog died just then |
| Promises only after an election | Nothing ties a commit to the term in which it was prepared |
| Random ids, and a witness keeps the first root of each number | Chosen. Safe with no assumption. Rivals can split the witnesses, which costs an operator's command but no answer |

Only the last was built. The same ids expose a fork. A root has room for 512, and a node that has been away
for longer checks its epoch's id against the state.

A statement still sends three requests, and each message has gained 5 to 7 bytes. `SELECT shellcube.epoch()` on
seven nodes had medians of 238 to 379 µs on 0.2.0 and 296 to 383 µs now, in four alternating runs of 4,000 on a
machine with a load of 66 on 32 cores. That shows no difference, but couldn't show a small one.

**What the checks find in 0.2.0.**

| Check | Two lost disks and a stale catalog | Three empty witnesses |
|---|---|---|
| Spin, with 0.2.0's rule in place of the guard | counterexample (`WITHOUT_DISK_QUORUM`) | counterexample (`WITHOUT_REFUSAL`) |
| Simulation on 0.2.0's code, with [these faults](../experiments/recovery/faults-in-0.2.0.patch) | fails at seed 4 | fails at seed 454 |
| History checker on 0.2.0's programs, seed 1, one stop | 2,523 stale reads, and one epoch given to two changes | 3,447 stale reads |

All three pass now. All 15 of the first cases in `test_lost_disks.py` failed on 0.2.0: eight with an answer that
should not have been given, one with a failed transaction, and six by waiting for something that never came.

- **I expected the simulation to find both bugs once its limit on faults was lifted.** It passed 2,000 seeds.
  Faults drawn singly don't keep two witnesses behind for long enough, so it now has a directed blackout. With
  that it still passed the first case, since its writers outlived the stop and mended the witnesses at once.
- **The history checker first emptied three whole disks,** and found nothing in 0.2.0. No statement got an answer
  meanwhile, presumably for lack of the older epoch's files. It now removes only the witnesses' records.
- **The canvass counted witnesses.** Seven of 13 nodes are half of the ring, so it asked nobody else. The test
  with every witness old caught that. It now counts only the other nodes.
- Taking one rule at a time out of the new code fails the simulation: the disk quorum at seed 10, the limit on
  empty disks at 1, the refusal at 1,234, the ids at 400, and the wait for rivals at 1,995.

## Rivals

**Problem.** With "a witness keeps the first", 7 of the simulation's 2,000 seeds ended split between two roots of one number, and were excused.
Two emptied catalog members suffice to lose a commit, and seven witnesses split three to four can publish neither. So the allowed damage could need
`shellcube recover`.

| Option | Verdict |
|---|---|
| Hear every witness before a commit | It narrows the window, but a lost root may still be on its way |
| Break a split once both roots are seen to be short of a quorum | After a whole stop, two for each and one lost disk can't be told from a published root. Keeping the first is a fast round of Paxos, whose quorums would have to be larger |
| Promises before the commit | Rejected earlier, since they block readers, and rival writers would duel at every commit |
| Promises after the commit, in ballots that are bound to a root's id | Chosen, and the only one built |

I had dismissed Paxos because a promise blocks a reader's write-back. But a reader can raise the ballot itself, since any committed root may be chosen. And
with ballots bound to ids, all who publish the same root share one, so nobody duels unless there is a rival. The promise is the root itself, so a witness
still keeps one record. The special wait for rivals in a recovery is gone. The price is a second sync on the witnesses for each commit, and a read that meets a
half-published root may wait for both. That was not timed.

**The simulation then failed at seed 430, with no rival in it.** The new rounds had only changed its random draws. A recovering witness heard three old
disks, though at most two were ever old together: one had caught up, and another had gone back, between their answers. That is three losses since the cluster was
healthy, so outside the promise, but cheap to exclude. A disk now counts only if its node hasn't restarted since before the round, so all were running at
one moment. 40,000 seeds then passed, with none excused for rivals.

The model of rivals has a counterexample without the endorsement, without the promise, and if a restarted witness forgets promises.

## Empty disks beside an old one

**Problem.** Two of seven witnesses missed a batch. After a whole stop they came back with two empty disks and one old, and those five served the older epoch.
The rule had reasoned that two empty disks use up both allowed faults, so the other three must be sound. That is three faults, but the two silent witnesses had the batch, and waiting would have found it.

| Option | Verdict |
|---|---|
| Hear every witness once two disks are empty | Leaves one empty and two old |
| Don't count an empty disk in the disk quorum | Five witnesses could never go on with one empty disk, nor six with one empty and one dead |
| At most two witnesses may be silent, unread or empty, together | Chosen, and the only one built. It waits only past two visible faults, so no promise is weakened |

The price: after a whole stop, seven witnesses with two dead and one empty wait for one of the dead, or for `recover`. They look just like the case above.

## Commits that can't be published

**Problem.** With three of seven witnesses down, a load committed to the catalog and reached the other four. Every reader then had to publish that version first, and none could.
The controller's empty version after an election did the same, with no command at all.

| Option | Verdict |
|---|---|
| Go by the controller's liveness | Seconds old, and commands work without a controller |
| Refuse at the start of a change | A load may run for an hour after that. Used only for the controller, which would otherwise write its files again at each try |
| Ask the witnesses just before the notice | Chosen. They are also asked before the state is stored, or each try would leave one on the disks |
| Let a reader take the parent of a version that no member of a read quorum holds endorsed | Added later. See below |

Each commit gains two round trips without a sync, which end at the first write quorum. That was not timed. A witness whose disks have all failed still answers reads from memory, so it now says that it can't sync.

A quorum that was lost between that question and the publication still stopped queries. A published version is endorsed on a member of every read quorum, so a statement that hears of no
endorsement now takes the parent. Witnesses remember that in memory, for gateways that never knew it. Writers still publish what they hear of, or they would put the parent back in the catalog.
Roots without an id are exempt, since 0.2.0 published them with no endorsement. Statements also no longer wait for the first sync of every commit. That was not timed.

What is left is the endorsement's own sync. Take four of seven that hold it endorsed, and three that are silent. Either one of the three has it too, and it may have been acknowledged, or none has,
and a gateway that is cut off with them is serving the parent. The four can't tell which. Serving the endorsed version instead would only move the wait to the first sync, which is the longer half, since it
includes the catalog's commit and a writer that dies after it.

## What no design can do

| Caveat | Why it stays |
|---|---|
| Five nodes must all return from a whole stop | Take a batch synced on A, B and C, with A and B put back and C silent. The four that answer are exactly as if the batch had never come and C had died. The same holds of the catalog's five members |
| More than two lost disks may go unnoticed | If all three holders of five go back, or every node that is heard, no byte that is read differs from a cluster that never had the batch. Waiting for every node would only move the limit, and would let one dead node of 400 stop the rest |
| Witnesses given up by `recover` must be stopped | Three that are cut off with a gateway look the same to it whether the rest are dead or have gone on. It must answer in the first case. Leases could tell them apart, but only by trusting clocks |
| Queries wait if the write quorum is lost within one sync of a commit | [See above](#commits-that-cant-be-published). |
| Disks must honour `fsync` | If none does, a power cut leaves every disk old |
| Two lost nodes *since the cluster was last healthy* | Three copies can't survive a third loss before repair |
| An exit status other than 0 leaves the outcome open | The answer to a commit can be lost after the commit. Repeating the command settles it |
| A transaction may fail once its gateway has lost the catalog for 20 s | A gateway that is cut off looks dead, and a dead one mustn't hold up a purge for ever. It fails, and is never wrong |
| A purge doesn't reach removed nodes | Nothing can be deleted from a machine that doesn't answer |

## The finer rules of 0.5.0

A network partition can let a writer commit but not renew its lease. Its next try then takes a longer lease, and shows that it is alive by writing a heartbeat key every two seconds.

A witness might acknowledge a root, lose its disk, and catch up from others that the same write has
yet to reach. The writer would then count a copy that doesn't exist. So each answer carries a
*stamp*, which changes when that witness first helps another to catch up. An acknowledgement counts
only if its stamp is the one heard before the round began. None of this uses a clock.

Other nodes catch up through a controller, which asks one read quorum for all who are waiting.

### A node's record

A node syncs each root on all its disks that are in use. A disk that was out of use has only an older root, which must not be taken for the latest. So before
the node answers, it lists the disks that took the root in its *roster*, `run/NODE.roster`.

| At a start, it finds | It counts as |
|---|---|
| A record on a disk of the roster | having the highest root that it read |
| None there, and a disk that is out of use, can't be read, or has a record of an unknown format | silent. It can still catch up from the others |
| None there, and every disk read | empty. With no roster, it has the highest root that it read |

A damaged record counts as none. One that can't be read is never overwritten. A running node writes its record again if it vanishes.

### Founding

When the catalog has no root, the controller puts back the witnesses'. It founds a cluster only if every node in
`cluster.toml` answers, has read all its disks, and has no record, roster or stored file.
Every catalog server, or with a site's own etcd every controller, must also say that it lacks the files `founded` and `run/founded`, which it writes on seeing a root. A `founded` that holds another cluster's id doesn't count.

### Clean-up

To clean up, the controller reads the root and the staging records together. The *horizon* is the id of the oldest
open change. It makes sure that the root is published, and reads the pins twice, four seconds apart. An etcd whose leader has stalled can revoke every lease, and a process then records its pins again within about a second. The controller then
sends each node the files that those versions say it holds. The node deletes any other file whose tag
is below the horizon. That is safe, because a later version's files either are in that root or have a later tag.

Clean-up waits in these cases:

- A gateway lists only versions earlier than that root, since it may have taken up others without reaching the catalog. A gateway with no list is given 20 seconds.
- The catalog was replaced, or had an election, before the pins were read.
- A pinned version's state can't be read, unless every holder says that it has no copy.
- A node lacks a file that no live node has. That node is left alone, since its older files may be all that is left of those facts.

A catalog that goes back in time gives out the same ids again. So an order to delete also names the node's count of writes from before the catalog was read.
The node spares everything that it has stored or retagged since then, and after a
restart it spares all. An order is thus safe however late it arrives. A query that outlives its pin may find a file gone, and then
fails or starts again.

A disk is not purged while it is still writing an unkept file of a change that ended before the purge began. It refuses such a file that arrives later.
A refill counts as being written from before the node fetches it. A later refill, or a state of a later version than the purge, is taken, and the node is then not purged until the next order.

### A catalog that goes back

Catalog servers that restart from old or empty disks can form a quorum, and so the catalog can go back in time. That takes an election, so each root records the
catalog's Raft term. In a new term, or in another etcd, clean-up and new changes wait until an empty version of that term has been published.
A writer gives *notice* in the catalog, in a transaction of its own, just before the one that commits.

| A catalog that goes back may | Guard |
|---|---|
| Lose a version that could yet be published, whose files clean-up doesn't know | No lost rival can displace that empty version |
| Give a revision, and so a change's id, again | The first version of each term raises the base of ids past all earlier ones |
| Revive a change whose lease had ended, and whose files were deleted | The notice is on no lease, and clean-up waits from then until the next version. A writer commits only if its notice applied in the term in which it checked its files |
| Revive it while an order to delete them is on its way | After an election a writer retags its files, which that order then spares. A move starts again |
| Do either in the same term, as a restored snapshot can | A writer that has not renewed its lease in time acts as after an election |

If a writer dies after its notice, the controller publishes an empty version.
