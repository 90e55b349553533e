# A load that tried again lost its place, and overwrote a later correction

**Found by** a model testing retries.

**How it showed.** Monday's correction was being loaded, and Tuesday's waited for it. One node was killed. Tuesday's committed first, and Monday's then replaced its fact. Both exited 0.

**Cause.** Each try was a new change, and the lock goes to the oldest. By reading, two more ways needed no fault: a load joined the queue only after it had hashed its files, and one that
first gave its table a new layout joined it twice.

**Fix.** A command has [a place](../../docs/internals/epochs.md#order-of-arrival) that outlasts its tries, and a load takes it before it lists its files. So do `alter`, `drop`, `withdraw` and `retract` when they first ask for the lock.
A place can't outlast its lease, or a dead loader would stop its table for good. A command that has been overtaken in that way is refused, if the order of the two matters.

| Also considered | Why not |
|---|---|
| Give the lock to the lowest place | A command whose lease had ended would take it from one that already holds it. So later commands queue again instead, and the rule that keeps writers apart is unchanged |
| Keep the first try's record until the end | It would hold back the clean-up of every failed try's files |
| Number a place by a read of the catalog | Two loads that start together could get the lock in the other order, and one would be refused with no fault |
| Refuse only if the two share a key | The facts that a correction removed may be purged by then |

**Cost.** A load makes about five more calls to the catalog. Its table is held while it lists and hashes its files, which takes minutes if an S3 server has stalled, and while it tries again, for up to its `--timeout`.
After a pause of over ten seconds, a load, correction or `alter` may be refused where it used to commit. The state has two more numbers for each table.

**Tests.** tests/cluster/test_order_of_arrival.py, the last two tests of tests/unit/node/change_test.cc, and the simulator, which catches `--plant overtakes`.
