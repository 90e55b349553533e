# One dead disk keeps a cluster down at the first start after an upgrade

**Found by** a model trying to break the witnesses' fixes.

**How it showed.** With one of ten disks dead, five nodes stayed `catching_up` after an upgrade from 0.3.0, and also after the
cluster folder was moved.

**Cause.** With no roster that fits, a witness must read every disk. Earlier releases wrote none, and a roster named disks by
their whole paths.

**Open.** The move is mended: a disk inside the folder is named from there. The upgrade is not. The dead disk may hold the only
later root, so no safe way round the wait is known. `status` names the node, and an empty disk in its place ends the wait.

**Cost.** None.

**Test.** tests/cluster/test_dead_disk_without_roster.py. That of the upgrade is expected to fail.
