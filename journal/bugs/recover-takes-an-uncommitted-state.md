# `recover` went on from a state that was never committed

**Found by** a model testing the operator's tools.

**How it showed.** After all nodes were put back from snapshots, it offered the epoch before a batch that every disk had.

**Cause.** With no root to go by, it took the stored state with the highest version, and settled ties by hash. The trial of `status --check`, a commit that lost a race and a failed recovery all leave such states.

**Fix.** A trial's state has no version. Half of a version's id now comes from its state's hash, so the later root that displaced the nodes' own says which file won. Failing that, the later epoch and then the more commands win.
A recovery's state that no root lists ranks as the version that it leapt from.

**What failed.** Keeping the root that each node found at its start was considered. It needs a sync at every start, and a list of them to outlast a second one.

**Cost.** None in speed or formats. A root lists 512 versions. In older snapshots, two commands' states of one number and epoch can still not be told apart, if the loser never tried again and nothing was committed after the winner. `recover` prints each table's last batch.

**Test.** tests/cluster/test_nodes_from_a_snapshot.py: `test_recover_takes_no_state_that_was_never_committed`.
