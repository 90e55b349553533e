# One node's hung reads hold up a table's changes for a minute

**Found by** a model testing the core.

**How it showed.** Loads and withdrawals waited 50 to 70 s behind the controller's locks, three times of three. With one node's runs held up during a purge, a withdrawal took 61 s. Hung syncs alone did not show it.

**Cause.** A rewrite holds the table's lock while it waits for its builder. That node answers probes, and is not found slow, since only finished writes are timed. So the build fails only when the disk is given up, after a minute.

**Fix.** None yet, and none was tried. A node could call itself slow once its watchdog has seen a task stalled for 10 s. Builds would then move to another home, as they do from any slow node.

**Cost.** The wait is bounded by that minute.

**Test.** `test_a_builder_whose_reads_hang_is_found_slow_before_its_disk_is_given_up`, in `tests/cluster/test_waits_for_upkeep.py`. It is expected to fail. It shows the cause, since a test of the withdrawal's own wait passed once on a crowded machine.
