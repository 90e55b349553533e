# Disks that were mounted late, after `reset-catalog`, founded a new cluster, and clean-up deleted every fact

**Found by** a model testing the core.

**How it showed.** After a whole stop and `reset-catalog`, the nodes started six seconds before their disks were mounted. `status` was healthy at epoch 0, and a
few commits later no run of the acknowledged batch was left.

**Cause.** A witness read its record once, from the disks that worked at that moment, and with none it answered as a new node. The controller took three such answers
for proof that the cluster was new.

**Fix.** A witness that lacks a disk says that it is *unread*, and reads again before each attempt to catch up. It also says whether it has ever held a root, which its
roster in `run/` shows even when the disks are empty. A first version is made only if the controller has never heard of one, and every configured node answers, has
read all its disks, and has no record, roster or stored file.

**Cost.** A first start needs every node and every disk, where it needed all but two nodes. A cluster whose disks are all gone is no longer made again in its old
folder. Two fields in a witness's reply.

**Test.** `test_late_disks.py`: disks that come late, disks that look empty, and new machines beside a silent node. `tests/model/disks.pml` finds each of the three without its guard.
The history checker has a blackout with late mounts.
