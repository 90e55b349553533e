# A table that had been given a comment under 0.2.0 was unreadable after the upgrade

**Found by** a model trying another's leads.

**How it showed.** 42P01, and `status` said that the gateway was out of step.

**Cause.** 0.2.0 kept the table's id in its comment. With no id, the foreign table was taken for somebody else's, and stood in the way.

**Fix.** It gets an id that no table has, so the gateway makes it again.

**Cost.** Views on it go, since nothing shows which table it stood for.

**Test.** tests/cluster/test_comment_before_upgrade.py.
