# A release didn't say that it had changed when its empty table was dropped

**Found by** a model trying another's leads.

**How it showed.** A count of 0 became 42P01 while `changed` was false.

**Cause.** A drop was noted as a withdrawal is, only in releases that have facts of the table.

**Fix.** It is noted in every release that has the table.

**Cost.** None.

**Test.** tests/cluster/test_release_of_empty_table.py.
