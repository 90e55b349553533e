# A count of people spun for ever on the nodes after a retraction

**Found by** retracting a year beside queries, before marks were released.

**How it showed.** The statements never ended, and each node's thread kept a core.

**Cause.** Only a condition dropped the words that had no row left. When marks took a whole fragment and no condition had to look at it,
its words stayed in the list but belonged to no strip. The loop that sorts words into bands went on until it had placed them all.
The tests removed single rows, people or whole runs, and the model of a table's life has one fragment in a run.

**Fix.** Words that marks have emptied are dropped before any condition.

**Test.** `Scanner.CountsPeopleBesideAFragmentThatIsWhollyRemoved` in `tests/unit/query/scanner_test.cc`. The random scans now remove whole fragments too.
