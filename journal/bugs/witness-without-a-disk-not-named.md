# A commit that waited didn't name the witness whose disks had failed

**Found by** CI, in one run of test_commit_without_quorum.py.

**How it showed.** Two of seven witnesses were dead, and a third had lost its only disk. `drop` said that it needed the two, and that five must answer. Five did.

**Cause.** The controller's repair had committed a version just as the witnesses failed. A witness looks at its disks twice a second, so it had still said that it could sync.
`drop` then had to publish that version first, and that wait's message knew only of witnesses that are silent or restarting. The usual refusal, before a commit, names all three.

No earlier look can close that gap, since a disk may fail right after it. Statements go on meanwhile, from the version before.

**Fix.** The message also names the witnesses that answer and can't sync.

**Test.** `test_a_witness_whose_disk_fails_during_a_commit_is_named` takes the disks away as the commit is sent. The older test now stops the controllers while it kills the two witnesses:
their repair could otherwise be in [its last sync](../witnesses.md#commits-that-cant-be-published) at the kill, and then its query must wait.
