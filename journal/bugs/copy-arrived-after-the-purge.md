# A refill or a state could reach a disk after `purged`

**Found by** the developer of [the fix for slow writes](purged-during-a-slow-write.md), by reading. It was not shown on a running cluster.

**How it showed.** In a unit test, a purged node stored a refill and a state from before the purge. `status` had by then said `purged`, and took that back only when it next asked the node.

**Cause.** A disk refuses a late file by its change's id. A refill has none, and a state's may be low after the catalog has gone back, so both were always taken.

**Fix.** A refill counts as under way from before the node fetches it. So either it holds up the purge, or it begins once no node has the purged facts. One that the controller relays is refused, unless the last order kept it.
A state is refused if its change had ended and its version is no later than the purge's.

**Cost.** A purge waits for a slow refill of a file that it removes. While the catalog is down, a node that can't reach a file's holders is refilled only with files that its last order listed, if it has seen a purge since it started.

**Test.** `PurgeTest.WaitsForARefillThatIsStillFetching` in tests/unit/store/store_test.cc, and `PurgedNodesRefuseWhatASenderHasHeldSinceBeforeThePurge` in tests/unit/node/files_test.cc.
