# Short chains of `NULLIF` or `COALESCE` were refused on large tables

**Found by** a model trying to break the fixes of scans and SQL.

**How it showed.** Eight nested `NULLIF`s over 2.2 million different values gave 54000. They had taken 0.1 s.

**Cause.** [The fix for deep nesting](nested-least-multiplies.md) gave up on any part that was compiled 65 times. That bound was meant for parts that take a probe or a table.

**Fix.** Only a visit that looks something up counts that much. Others may be 4,096.

**Cost.** None.

**Test.** tests/cluster/test_chains_of_choices.py.
