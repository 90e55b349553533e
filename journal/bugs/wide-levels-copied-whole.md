# A few rows of very many large levels can't be read on small nodes

**Found by** a model trying to break the fixes of scans and SQL.

**How it showed.** On nodes of 128 MiB, `SELECT * ... LIMIT 5` over 140 levels of 60,000 members each gave 53200 in six tries of nine. With 1,000 members it never did.

**Cause.** Since [scans read checked copies](mapped-pages-trusted.md), a run's columns are copied whole. [Only measures](wide-run-copied-whole.md) are taken a stretch at a time, and a level's labels can outweigh them.

**Open.** Not tried, for lack of time. A stretch would keep only its own codes' labels, or the request would be split by columns. The checked copies stay, since a wrong answer is worse.

**Cost.** None.

**Test.** tests/cluster/test_wide_levels.py, expected to fail.
