# A few rows of very many large levels couldn't be read on small nodes

**Found by** a model trying to break the fixes of scans and SQL.

**How it showed.** On nodes of 128 MiB, `SELECT * ... LIMIT 5` over 140 levels of 60,000 members each gave 53200 in six tries of nine. With 1,000 members it never did.

**Cause.** Since [scans read checked copies](mapped-pages-trusted.md), a run's columns were copied whole. [Only measures](wide-run-copied-whole.md) were taken a stretch at a time, and a level's labels can outweigh them.

**Fix.** A scan holds levels up to an eighth of the node's memory. Any further level that is only a key, as every column of a listing is, is copied and checked
for each block that reads it, and then let go. Levels in filters and aggregates are still held whole.

**Cost.** Such a level is copied and hashed once for each 16,384 rows, unless its copy is kept, and is grouped by its labels rather than its codes.

**Test.** tests/cluster/test_wide_levels.py.
