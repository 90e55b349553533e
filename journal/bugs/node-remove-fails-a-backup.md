# `node remove` failed a running backup

**Found by** a model checking its record of clients' requests.

**How it showed.** Its files had been moved for it, and it failed with "Connection refused".

**Cause.** It asked only the holders that its pinned state names.

**Fix.** After a failure, `PinnedReader` asks the present nodes where the files are.

**Cost.** One listing of every node's files, after a failure.

**Test.** tests/cluster/test_backup_under_way.py.
