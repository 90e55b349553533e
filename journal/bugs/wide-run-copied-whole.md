# `SELECT * ... LIMIT 5` of a wide table failed with 53200

**Found by** a model testing the fixes in SQL. It came with [checked copies](mapped-pages-trusted.md), and was never released.

**How it showed.** On nodes of 128 MiB, no row of a table with 80 doubles could be read whole, nor exported, once a run had 120,000 rows.

**Cause.** A scan copied every column that it named for the whole run, at its statement's expense, however few rows it wanted.

**Fix.** Where those measures pass an eighth of the node's memory, each is copied and checked alone, and only a stretch of its rows is kept (`scan::Stretches`). So still nothing is computed from a mapping.
The scanner's unit tests also passed with stretches forced on every scan.

**What failed.** My first test had 150,000 rows, and passed without the fix: they were loaded as two runs, each small enough.

**Cost.** Such a scan copies and hashes its measures once for each stretch that it reaches. Levels have [another remedy](wide-levels-copied-whole.md).

**Test.** tests/cluster/test_wide_runs.py.
