# A node wrote its reserve on another owner's disk

**Found by** a full run of the tests on a crowded machine.

**How it showed.** Another owner's disk took the place of a node's during a commit, and gained a file `reserve`. Nothing of that owner's was changed.

**Cause.** Since [the reserve grows as a state is stored](states-pile-up-on-full-disks.md), it is looked for long after the disk's marks were checked. The other disk had none, so it was made.

**Fix.** The marks are checked between finding the reserve short and writing it. A disk that comes in the instant after that, while the node's own has no reserve, can still gain one. By reading, spending the reserve checks no marks either.

**Cost.** One listing each time that the reserve grows.

**Test.** `test_a_write_that_has_begun_leaves_it_as_it_was`, in tests/cluster/test_swapped_disk.py. It needs the swap to fall just after the state's write, and was seen to fail only once.
A model testing the fix forced that moment, by holding up `statfs`. The file was written in 3 runs of 3 before the fix, and in none of 3 after it.
