# `drop` takes late disks for lost ones

**Found by** a model testing the fixes of recovery.

**How it showed.** A withdrawn participant was loaded again, in 0.4.0 too:

1. Start five nodes with three disks each, as plain folders. Create a table, and withdraw a participant.
2. Find the three disks with the list of the withdrawn, `files-v1/[1-9]*-4-0-*`, and stop their nodes.
3. Move each of those disks aside, put an empty folder in its place, and start the nodes.
4. Run `drop`, without `--accept-loss`. It succeeds, with a warning.
5. Stop the nodes, put the disks back, and start them.
6. Run `create --bar-withdrawn`, which warns too, and load the participant. The table accepts them.

**Cause.** `Whereabouts::Ask` believes that a node lacks a file if none of its disks has failed, and the empty folder is in use as a new disk. By the code, a real mount point is guarded by its record in `run/`, unless that is new too.

**Fix.** `drop` needs `--accept-loss` for any list that it can't read. Only an operator knows that a disk won't return.

Believing only nodes whose own state is `UP` was tried first, and `drop` still succeeded: that state tells only of the witness. Having a node say that it has a new disk would miss a disk that is an old copy.

**Cost.** A script that drops a table whose list is really lost needs the option.

**Test.** `test_it_waits_for_holders_whose_disks_are_late`, in tests/cluster/test_drop_without_its_list.py.
