# `up` on a copy of the cluster folder threw out the running catalog members

**Found by** a model testing the operator's tools.

**How it showed.** It exited 0, and up to four of the five live members lost their seats. After `down` on the copy the catalog had no quorum.

**Cause.** Only the folder's own lock said whether a member ran, and a catalog member gave up its seat before it bound any port.

**Fix.** `up` and `start` launch nothing if a member that this folder doesn't run answers at its address. A catalog member first checks that it can bind its port, which also covers one that is paused.
`down` on a copy says what it did not stop, and `node remove` there tells the operator to erase the disks.

**What failed on the way.** `down` at first failed on a copy. But that is how an operator undoes the slip, and it has then done all that it can, so it only warns.

**Cost.** One request for each member to be started.

**Test.** `test_a_copy_of_the_folder_starts_and_stops_no_running_member`.
