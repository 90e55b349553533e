# A transaction that had filled a new table held up the purge, and was not named

**Found by** a model testing the operator's tools.

**How it showed.** `holding_up_purge` was empty. Writers that overlapped could also hold it up for good.

**Cause.** Its file looks like one that a crash has left, until the transaction ends. That wait wasn't reported, and each try waited for the writers of its own moment.

**Fix.** The files are listed once for each erasure. The purge waits only for the writers of that moment, and names them.

**Cost.** None.

**Test.** `test_it_names_a_writer_that_it_waits_for_and_waits_for_no_later_one` in tests/cluster/test_purged_means_gone.py.
