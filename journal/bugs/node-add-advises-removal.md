# `node add` advised `node remove`

**Found by** a model testing the operator's tools.

**How it showed.** When it timed out, it said that `node remove` could be run again.

**Cause.** The commands share their wait, which had one remedy.

**Fix.** `node add` says that the nodes need not be added again, since a repeat would add more.

**Cost.** None.

**Test.** `test_an_addition_that_makes_no_progress_advises_no_repeat`, in `tests/cluster/test_whole_copies.py`.
