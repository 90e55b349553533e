# A restore applied 0.3.0's `withdraw --only` to a table that 0.3.0 had dropped

**Found by** a model testing the operator's tools.

**How it showed.** With 0.3.0: back up `visits` and `pilot`, drop `visits`, and withdraw somebody from `pilot` with `--only`. A restore
of that backup takes her from `visits` too, and says so.

**Cause.** With no other table left, 0.3.0 stored the same with and without `--only`.

**Fix.** Nothing stored can decide it, so `restore` refuses until `--doubtful-withdrawals` does. See [the design](../whole-rights.md#withdrawals-and-retractions).

**Cost.** The operator is also asked where the withdrawal had no `--only`.

**Test.** `tests/cluster/test_earlier_only.py`: `test_a_restore_asks_about_a_table_that_the_earlier_release_had_dropped`.
