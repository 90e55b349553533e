# A search copies stored labels into the audit log

**Found by** a model testing access.

**How it showed.** After a withdrawal and its purge, the audit log was the only file with the participant's note. Nobody had typed it.

**Cause.** `find_members` counts its candidates by an inner statement, whose parameters are audited.

**Fix.** The inner statement is audited without them. A guest's `shellcube.compare` wrote labels into an inner statement's text, and now passes them to one that reads no facts.

**Cost.** None. Earlier logs keep their labels.

**Test.** `test_no_stored_label_is_copied_to_the_audit_log`, in tests/cluster/test_small_counts.py.
