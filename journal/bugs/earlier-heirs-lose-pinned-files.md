# Clean-up deleted a pinned file from its earlier heirs before the next had it

**Found by** a model reading clean-up for other ways to lose a transaction's files.

**How it showed.** A transaction's nodes were replaced, and six more were added. Some of its runs fell to one copy. With all three
homes of a slice changing at once, none would be left.

**Cause.** Such a file was kept only on its first holders, its present heirs and draining nodes. No state lists earlier heirs.

**Fix.** While an older version is pinned, clean-up asks every node what it has, keeps those files wherever they are, and repairs
from there. A pinned state is sought on all nodes too. That replaces the special case for draining nodes.

**What failed on the way.** A test that only queried passed without the fix, since one earlier heir usually stays. It now counts copies.

**Cost.** An inventory of each node in such a round, and spare copies until the pin ends.

**Test.** `test_pinned_runs_keep_three_copies_while_their_heirs_change` in tests/cluster/test_pins_kept.py.
