# One node's hung reads held up a table's changes for a minute

**Found by** a model testing the core.

**How it showed.** Loads and withdrawals waited 50 to 70 s behind the controller's locks, three times of three. With one node's runs held up during a purge, a withdrawal took 61 s. Hung syncs alone did not show it.

**Cause.** A rewrite holds the table's lock while it waits for its builder. That node answers probes, and was not found slow, since only finished writes were timed. So the build failed only when the disk was given up, after a minute.

**Fix.** A read that the watchdog has seen stalled for 6 s counts in the figure by which the controller judges a disk. The node is then slow, and its builds move to another home.
In one run of each on five nodes, a withdrawal behind such a purge took 13 s, where it had taken 59.

Its test then failed in 10 of 19 runs on a crowded machine. A trace of the verdicts showed them come and go: any sample of a starved CPU excused the disk. It no longer excuses a wait of 6 s. Beside 110 busy loops, the test failed 6 runs of 6 before that, and passed 10 of 10 after.

**Cost.** A node with one read stalled for about 12 s gets no builds or copies until that ends, and `status` names it.

**Limit.** A hung `open` also holds up that disk's writes. Where only three nodes are up, and that is a node's one disk, no commit has three copies until it answers.

**Test.** `test_a_builder_whose_reads_hang_is_found_slow_before_its_disk_is_given_up`, in `tests/cluster/test_waits_for_upkeep.py`. It shows the verdict, since a test of the withdrawal's own wait passed once without the fix on a crowded machine.
