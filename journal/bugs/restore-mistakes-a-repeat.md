# A restore took other backups, and other clusters, for its own earlier try

**Found by** a model testing the operator's tools.

**How it showed.** Restoring a newer backup over an older one succeeded and left withdrawn facts. Restoring into a cluster with
the same tables brought back a removed user.

**Cause.** An earlier try was recognised by equal schemas and batch names.

**Fix.** The commit records which backups it read. Only that record makes a repeat, and a repeat changes nothing.

**Cost.** A repeat is refused if the folder has gained a backup since the first run committed.

**Test.** `tests/cluster/test_restore_identity.py`: `test_only_the_same_restore_counts_as_a_repeat`.
