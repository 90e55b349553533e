# A search copies stored labels into the audit log

**Found by** a model testing access.

**How it showed.** After a withdrawal and its purge, the audit log was the only file with the participant's note. Nobody had typed it.

**Cause.** `find_members` counts its candidates by an inner statement, whose parameters are audited.

**Open.** No fix has been tried. The inner statement should be audited without them.

**Test.** `test_a_search_copies_no_label_to_the_audit_log`, in tests/cluster/test_open_bugs.py, expected to fail.
