# Two disks of a node that were one folder spoiled each other's files

**Found by** a model testing the core, by reading.

**How it showed.** With each node's second disk a link to its first, loads succeeded while the same run was damaged on two of three nodes. `status` then had no problem.

**Cause.** The owner's mark is the node's, so both disks passed it. Each numbers its own temporary files, so one renamed the other's bytes into place.

**Fix.** A disk whose folder has the device and inode of another's stays out of use, and `status` says why.
A model testing that fix made the link while the node ran, and files were spoiled again, so temporary files now have one count for the process.

**What failed.** The first suspicion fell on moves between disks, which I never saw. A lock on the folder would have been simpler, but its descriptor keeps a disk from being unmounted.

**Cost.** None.

**Test.** tests/cluster/test_one_folder_twice.py.
