# `node remove` left a linked disk's facts, with no word

**Found by** a model testing the operator's tools.

**How it showed.** In a local cluster whose disk was a link to a mount, it printed only "Removed", and every file stayed.

**Cause.** `Retire` judged by the paths' spelling whether the disks were its own, and deleted only the link.

**Fix.** A linked disk is not its own, so the operator is told to erase it.

**Cost.** None.

**Test.** tests/cluster/test_member_commands.py.
