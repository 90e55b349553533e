# A `rekey` that was killed in its second run could not go on

**Found by** a model testing the operator's tools.

**How it showed.** Every later run said that the new authorities were not trusted.

**Cause.** The check trusted only the old authority, so it refused members that showed a new certificate already.

**Fix.** It trusts both, as the members do by then.

**Cost.** None.

**Test.** tests/cluster/test_unfinished_rekey.py.
