# One `retract --where` committed twice, and deleted a later batch

**Found by** a model testing the core under faults.

**How it showed.** The command was paused for longer than its lease, just after it had sent its commit. Queries showed the retraction, and the site's new facts were loaded and acknowledged.
The command woke, tried again by itself, removed those too, and exited 0.

**Cause.** A commit's only receipt was in its staging record, which goes with the lease. Without it, `Change::Commit` reported a conflict, and `Session::Persist` repeats after one.
A few commands had guards of their own, each by a name. The others had none.

**Fix.** Each command's commit already appended a random id to `State.commands`, which is never shortened. `Change::Commit` now [looks for that](../../docs/internals/epochs.md#a-lost-answer)
before it runs the mutation again or reports a failure. So every failure means "not committed", but for a new code that nothing retries. The receipt in the staging record, and the guards of `release create` and of rights, are gone.

| Also considered | Why not |
|---|---|
| One id for all of a command's tries, looked for by the next try | That try first plans against the later state, where it may fail or find other work. Each caller would also have to keep its first try's report |
| Take "not in the latest version" for "not committed" | A catalog that goes back can yet bring the commit to light. So an empty version first takes its number |
| Look in the root's lineage | It has [only 512 versions](retraction-repeats-after-512-versions.md) |
| Resend the commit until the catalog answers, and then look | This was the first draft. A pause uses up the patience, so a change of rights would report an unknown outcome without having looked once |

**Cost.** No format changes. A commit that fails costs one more read of the witnesses, and an empty version if nothing else has been committed. A command that can't learn its outcome within its time-out stops, where it went on trying.

**Tests.** tests/cluster/test_lost_answers.py withholds the answer from each command that `shellcube --help` lists. `LostAnswerTest` is in tests/unit/node/change_test.cc.
The simulator had missed this, since its referee applied a command to the model for every epoch that it committed. `--plant commits-again` now fails about one seed in twelve, mostly by an `alter` or a node's command.
None of 1,200 failed by a `retract --where`. One of 57 did in a trial build, which ran only loads and retractions, paused after a lost answer, and also let commands overtake.
