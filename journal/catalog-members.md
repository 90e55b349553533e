# Starting etcd's members

## The problem

`shellcube up` must bring back a catalog member whose disk is empty or is an old copy. Raft assumes that
a voter remembers its votes and its log. etcd doesn't mend either case by itself.

## Options

| Option | Verdict |
|---|---|
| Rejoin only if the data folder is empty | Misses the old copy, which looks like any other disk |
| Keep a start counter both on the disk and outside it | A copy taken since the last start has the same counter |
| Start on the data, and rejoin if etcd panics | It panics only if the leader remembers a longer log for it. After a change of leader it would vote unnoticed |
| Always rejoin when the others have a quorum | Chosen |

Only the last was built; the others fall to the arguments above. It needs no detection, so there is one
path, and every restart tests it. It is affordable because the catalog is tiny: two members, one of them
wiped, were voting again 0.53 s after the command began. A restart of all five, each on its own data,
took 0.50 s.

While a seat is empty there are four voters and a quorum is still three. With two seats empty a quorum
would be two, and two lost machines could lose a commit. So members take turns under a lease, and one
gives up its seat only if all five vote. etcd's own `--strict-reconfig-check` is off, since it would
refuse a learner while any other member is down.

A first start and a wiped disk look alike, so a mark in `run/`, off the member's disk, tells them apart.

## What went wrong

**Founding took 4.3 s.** I first blamed my own probes for a leader, and ran them in parallel, which
changed nothing. The logs then showed all five members silent for four seconds. That fits etcd opening
its peer port and asking each peer whether the cluster exists before it answers anyone, with a second's
timeout each. With the members starting in turn, a whole `up`, PostgreSQL included, took 2.2 s, and 3.0 s
with 300 nodes, on a busy 32-core machine.

**Roles by host name.** To keep nodes' certificates out of etcd, I gave the other roles a made-up name and
set `--client-cert-allowed-hostname`. Every JSON request then failed with "client certificate
authentication failed", raised on the connection that etcd's JSON gateway makes to etcd itself. Two
authorities do the job instead: etcd trusts one, and everything else trusts both.

**Logs.** At the level `warn`, etcd 3.4 logs a line for JSON requests that come with a client
certificate, several a second when idle. It runs at `error`.

**A restart straight after killing the leader** found no leader, and so fell back to its own data, the one
thing to avoid. I found this by reading, not by a failure. A member now waits out an election if a
majority of voters answer.

**A member with the newest of five old disks never served again.** The test of a rolled-back catalog failed
once, with an empty log. Fourteen loops of it, with etcd logging, stuck twelve times in about 170 rounds. The
copies are taken one after another, so the last may hold a commit that three others lack. If those elect a
leader, it writes another entry at that index, and the member refuses it for ever. Now a member that started
on its own data, and stays silent for 8 s while the others have a leader, is ended, and its next start rejoins.
No round has stuck since. A test now makes it happen each time: the member with the newest disk starts alone,
and is paused while four old ones elect a leader and commit.

**Or it followed, with other keys.** A test with 520 commits after such a restart failed once with "the change
has expired". I suspected a race between writers, but 400 concurrent commits on a sound cluster passed. Repeating
the restart failed in two of 14 rounds, and each time the members' revisions differed for good: 1,317 on three and
1,214 on two, for one. Of 350 commits, 62 and 122 then failed. I guessed that a member follows once the new leader's log is
the longer, but in that test it stayed silent, as above. It follows when it is ahead by a single entry, presumably
because it had applied that before its log marked it as committed. In 0.2.0 such a member goes on serving a key
that the others lack, and a test now arranges it. Now a member that started on its own data writes a mark, and compares all
keys as of that mark with the others'. If a majority agree against it, it rejoins.

**Three old disks ended at every start, in silence.** Each rejoining gives a member a new id, so an old disk has a removed one. The two sound members turned
them away, etcd exited with a warning that its log level hides, and the two had no quorum to give new seats.

| Option | Verdict |
|---|---|
| Treat a removed id as lost data, and say so | It would still need an operator's `reset-catalog` |
| Compare the id with a peer's list of members | An id is also missing from the list of a peer whose own disk is old, and the sound member would discard its data |
| Ask the peers whether the id was removed, and if so start empty in the current seat | Chosen. The id comes from the head of etcd's log, so it works on disks of earlier releases |

An empty voter is no worse than an old one, which can't be excluded anyway.

That passed its test on a busy machine, and then hung three times of three on a quieter one, with no member having written a log. That fits empty members asking each other before they answer, as at founding, but with no timeout.
They now start a second apart, and one that answers no peer for 30 s starts again. It keeps its old log until then, or it would take its data for lost.

## Left open

If the whole catalog stops, and three members that all lack the last commits start without the other two,
they form a quorum. No local rule can tell. Nor can a member on a new machine, which has no mark in `run/`.
So the catalog has [no vote](witnesses.md#quorum-intersection) on what has happened.
