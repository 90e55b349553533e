# Scans read the wrong rows, or spun, beside a wholly marked fragment

**Found by** retracting a year beside queries, and by the short year in CI. No release had it.

**How it showed.** On a large table, counts of people never ended, and each node's thread kept a core. On a small one, a statement gave 1,418 groups
for 1,401, until compaction merged the slice's runs.

**Cause.** Only a condition dropped the words that had no row left. When marks took a whole fragment and no condition had to look at it,
its words stayed in the list but belonged to no strip. Blocks take their strips to be adjacent, so the next fragment was read at those words.
The loop that sorts words into bands went on until it had placed them all.
The tests removed single rows, people or whole runs, and the model of a table's life has one fragment in a run.

**Fix.** Words that marks have emptied are dropped before any condition.

**Test.** `Scanner.*WhollyRemoved` in `tests/unit/query/scanner_test.cc`. The random scans now remove whole fragments too.
