# A point that groups thousands, with nothing to show it

**Found by** a model going through the defaults for reading files.

**How it showed.** A German sheet saved with tabs, whose 1.234 means 1234, loads it as 1.234 into a column of fractions that has no format.

**Cause.** Outside semicolons, a point is taken for a decimal mark unless something casts doubt on it.

**Fix.** None for a batch with no such sign: its bytes are those that `%.3f` writes. Refusing them all would refuse ordinary files of tabs that load rightly today. `[formats]` or `--decimal` settles it.

**Cost.** None.

**Test.** It is a rule of the reference now. `test_a_point_with_no_other_sign_is_a_decimal_mark_unless_declared`, in `tests/cluster/test_one_reading.py`, checks it and both remedies.
