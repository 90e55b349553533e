# A load that was repeated after a restore filled other columns

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** A batch was loaded after a backup, and two columns then exchanged their names. The restore repeated the exchange, and the repeated load was accepted, though its header now named the other columns.

**Cause.** The file went by today's names.

**Fix.** A table's record has the batches from before its last change of columns. Loading one again is refused while a name that has since been given up is another column's.

**Cost.** The operator must rename the columns for that load. Changes that 0.4.0 made have no stamps, so their batches may go unchecked.

**Test.** `test_a_repeated_load_fills_no_other_column` in tests/cluster/test_restore_removals.py.
