# The first backup after an upgrade replaced the way back, or gave 0.2.0 users without their policies

**Found by** a model testing the operator's tools.

**How it showed.** A backup at the same epoch replaced the manifest of 0.2.0. A later one was marked with the first format, so
0.2.0 restored an analyst and ignored her policy.

**Cause.** A manifest was named by its epoch alone, and its format rose only for some new fields.

**Fix.** Every manifest is `SCBACK03`. An earlier release's is never replaced: the new one goes beside it, under a name that
earlier releases don't read.

**Cost.** Earlier releases restore no backup of this one.

**Test.** `tests/cluster/test_backup_folder.py`: `test_the_way_back_from_an_upgrade_stays`.
