# A loader takes several times the size of a file's labels

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** 200,000 different labels of 1,000 bytes, in CSV, took `shellcube load` to 1,316 and 1,378 MiB in two runs. The loads succeeded.

**Cause.** A loader is [outside the memory account](../memory-account.md#backends-and-the-loader), so nothing bounds it. What it holds was not broken down.

**Open.** No fix was tried, for lack of time.

**Cost.** None.

**Test.** tests/cluster/test_loader_memory.py, expected to fail. Its bound, twice the labels' size, is the test's own: the manual gives none.
