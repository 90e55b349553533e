# A table that had been given a comment under 0.2.0 was unreadable after the upgrade

**Found by** a model trying another's leads.

**How it showed.** 42P01, and `status` said that the gateway was out of step.

**Cause.** 0.2.0 kept the table's id in its comment. With no id, the foreign table was taken for somebody else's, and stood in the way.

**Fix.** It gets the id of the cluster's table of that name, if that has all its columns, and keeps its comment. Otherwise the gateway makes it again.

**What failed on the way.** At first it was always made again. A model testing SQL showed that the upgrade then dropped the views on it.

**Cost.** If the table was dropped and made again with the same columns while the gateway was down, its old views read the new one.

**Test.** tests/cluster/test_comment_before_upgrade.py.
