# One dead disk keeps a cluster down at the first start after an upgrade

**Found by** a model trying to break the witnesses' fixes.

**How it showed.** With one of ten disks dead, five nodes stayed `catching_up` after an upgrade from 0.3.0, and also after the
cluster folder was moved.

**Cause.** With no roster that fits, a witness must read every disk. Earlier releases wrote none, and a roster named disks by
their whole paths.

**Fix.** The move is mended: a disk inside the folder is named from there. The upgrade is not, and no safe fix exists. 0.3.0 wrote a root
only to a node's first disk that was in use, and noted nowhere which that was. Take five nodes, and two pasts:

1. Nothing went wrong. All five have version 9 on their first disks.
2. Nodes D and E were down, and A's first disk was out of use. Version 10 was acknowledged on A's second disk, B and C. Then B, C and the
   catalog were put back from old copies.

With A's second disk unreadable, both give the same bytes on every disk that can be read. To start in the first is to start in the second,
and undo an acknowledged batch with only two old disks, while the disk that has it may merely be late. Only an operator knows that
it is dead. `status` names the node, and an empty disk in its place ends the wait. It can happen at one start only.

**Cost.** None.

**Test.** tests/cluster/test_dead_disk_without_roster.py. That of the upgrade requires the wait, its reason in `status`, and the remedy.
