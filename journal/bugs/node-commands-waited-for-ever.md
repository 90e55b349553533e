# `node add`, `drain` and `remove` could wait for ever, and `remove` too briefly

**Found by** reading every loop of the commands, and a lead.

**How it showed.** With no controller, or no room for the moves, they printed the same reason every ten seconds and never ended.
Just after `reset-catalog`, `node remove` could erase a node before a backup had recorded its pin again. That loss was not reproduced.

**Cause.** The wait had no deadline. Only gateways' missing pins were waited for.

**Fix.** They fail after `--timeout` seconds with no new reason. The reasons count the files that are left, so a long move goes on.
Once a catalog has been replaced or has had an election, `drain` and `remove` give every process 20 s to record its pins, as clean-up does.

**Cost.** In such a cluster they take at least 20 s.

**Test.** `test_a_drain_that_makes_no_progress_says_so_and_ends`, in tests/cluster/test_whole_copies.py.
