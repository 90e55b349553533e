# One node's hung reads held up a table's changes for a minute

**Found by** a model testing the core.

**How it showed.** Loads and withdrawals waited 50 to 70 s behind the controller's locks, three times of three. With one node's runs held up during a purge, a withdrawal took 61 s. Hung syncs alone did not show it.

**Cause.** A rewrite holds the table's lock while it waits for its builder. That node answers probes, and was not found slow, since only finished writes were timed. So the build failed only when the disk was given up, after a minute.

**Fix.** A read that the watchdog has seen stalled for 6 s counts in the figure by which the controller judges a disk. The node is then slow, and its builds move to another home.
In one run of each on five nodes, a withdrawal behind such a purge took 13 s, where it had taken 59.

**Cost.** A node with one read stalled for about 12 s gets no builds or copies until that ends, and `status` names it.

**Limit.** A hung `open` also holds up that disk's writes. Where only three nodes are up, and that is a node's one disk, no commit has three copies until it answers.

**Test.** `test_a_builder_whose_reads_hang_is_found_slow_before_its_disk_is_given_up`, in `tests/cluster/test_waits_for_upkeep.py`. It shows the verdict, since a test of the withdrawal's own wait passed once without the fix on a crowded machine.

**Still open.** On a crowded machine the verdict is unreliable. On 32 cores, the test passed all 6 runs at loads up to about 80, and failed 10 of 19 at about 100 or more. In one run on a single core the verdict lapsed and came back.
The cause is not shown. The controller discounts the disk of a node that is short of CPU, which may be it.
