# A statement got facts before its audit record was synced

**Found by** a model reading this journal's open ends.

**How it showed.** A trace showed no sync of the log. No power cut was tried.

**Cause.** The record was only appended.

**Fix.** A record that has an epoch is synced before the statement goes on, and so is the file's name, once for each session. Records of statements that read no facts go with the next sync. The name of a gateway's new data folder is synced too.

**Cost.** One `fdatasync` for each statement that reads facts, cached or not. Alone, 300 such appends took a median of 0.8 ms, and 5 ms at the 99th percentile, on a crowded machine. The benchmark was not run again.

**Test.** tests/cluster/test_written_files.py: `test_no_fact_leaves_before_its_audit_record_is_synced`.
