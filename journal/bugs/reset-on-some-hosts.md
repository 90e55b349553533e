# After `reset-catalog` on only some hosts, nothing gives the remedy

**Found by** a model testing the core.

**How it showed.** The members that were reset died at each start, and `status` said only to start them. Nothing was lost.

**Cause.** The manual says to reset all five, but a member's log seemed to mean only those that had lost their data. etcd doesn't let a founder join members that have earlier data.

**Fix.** The log and `status` both say to reset every member. Those that were reset [now join the others](catalog-servers-stayed-out.md) anyway.

**Cost.** None.

**Test.** tests/cluster/test_partial_reset.py.
