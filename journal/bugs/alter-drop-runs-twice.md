# One `alter --drop` also dropped a later column of that name

**Found by** a model testing the core under faults.

**How it showed.** The command was paused just after it had sent its commit. The column was added again with another type, and loaded. The command woke, dropped the new column, and exited 0.

**Cause.** [That of the repeated retraction](retraction-runs-twice.md). The second try went by the column's name.

**Fix.** The same, at no further cost.

**Test.** The case "drop a column" in tests/cluster/test_lost_answers.py.
