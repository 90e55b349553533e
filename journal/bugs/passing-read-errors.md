# A passing read error set sound files aside for good

**Found by** a model testing the core.

**How it showed.** Files couldn't be read for six seconds on their three holders, as after a flapping storage path or a wrong owner. Each was renamed `.damaged`. No restart or wait brought them back, and `status` said to restore a backup.

**Cause.** The scrub takes any I/O error for damage, and nothing looked at a damaged file again.

**Fix.** Each disk's keeper reads its set-aside files again at a start and every 30 s, and takes back those that have their digest. That covers every way of being set aside, SIGBUS too.

**Cost.** A damaged file with no good copy beside it is read every 30 s, until repair replaces it.

**Test.** tests/cluster/test_passing_read_errors.py.
