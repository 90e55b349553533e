# With a fetch size, a reloaded look-up table can fail a statement

**Found by** a model testing the connectors.

**How it showed.** JDBC got 40001 when a load gave the table repeated keys while the statement was planned.

**Cause.** At Bind, the plan and the portal read different epochs, and an Execute with a row count can't be planned again.

**Fix.** [Any portal can now be planned again](false-errors-without-fallback.md).

**Cost.** None of its own.

**Test.** `test_a_fetch_size_outlasts_a_look_up_that_gains_repeated_keys` in `tests/cluster/test_fallback.py`.
