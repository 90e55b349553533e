# A backup waited for removals that came after it

**Found by** a model testing the core.

**How it showed.** Beside steady removals, backups took 111 to 185 s, and one had no end in 200 s. Beside 400 queued withdrawals, one ended only after the last.

**Cause.** It waited until the table had nothing to purge. Each new removal marked slices again, and put off the dictionary's turn.

**Fix.** The command notes the slices that are pending when it begins, rewrites only those, then purges the dictionary and goes on. A load that waits for room in a dictionary does the same. Holding the table's lock throughout was rejected, since withdrawals would wait for the whole purge.
While a mark reads a dropped column, each slice needs a second turn, so the command still waits for all of them.

**Cost.** The backup may hold facts that were removed after it began. It warns of that, and a restore leaves them out.

**Test.** `test_a_backup_waits_for_no_removal_that_came_after_it`, in `tests/cluster/test_waits_for_upkeep.py`.
