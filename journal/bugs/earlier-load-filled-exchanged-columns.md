# After an upgrade and a restore, a repeated load filled exchanged columns

**Found by** a model testing the operator's tools.

**How it showed.** 0.4.0 loaded a batch and then exchanged two names. Repeating that load after a restore exited 0 with the values exchanged.

**Cause.** Neither has a stamp, so the table's record didn't list the batch.

**Fix.** It lists every such batch. The load is refused, and the message gives the remedy for each order.

**Cost.** A batch that came after the renames is refused too, and needs another name.

**Test.** `test_an_earlier_releases_load_fills_no_other_column` in tests/cluster/test_restore_removals.py.
