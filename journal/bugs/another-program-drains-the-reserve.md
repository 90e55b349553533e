# A program that keeps filling the disks drains the reserve after a long withdrawal

**Found by** a model testing the fix of [piled-up states](states-pile-up-on-full-disks.md).

**How it showed.** 60,000 ids were withdrawn from two tables on full disks, and another program took the free room between commands. Single withdrawals failed from about the sixth, until room was freed. Nothing is lost.

**Cause.** A reserve that can't be whole grows back to at most half the room, and is deleted once it is under twice a state. So each cycle offers others most of what old states free.

**Still open.** No fix was tried. A short reserve could take back all the room, but that would also starve whatever else needs the disk, such as the catalog.

**Test.** `another_program_takes_what_the_states_free` in tests/cluster/test_piled_up_states.py is expected to fail.
