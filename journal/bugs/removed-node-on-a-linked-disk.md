# `node remove` left a linked disk's facts, with no word

**Found by** a model testing the operator's tools.

**How it showed.** In a local cluster whose disk was a link to a mount, it printed only "Removed", and every file stayed.

**Cause.** `Retire` judges by the paths' spelling whether the disks are its own, and deletes only the link.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_member_commands.py, expected to fail.
