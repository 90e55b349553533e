# `rekey --at-once` replaced no key after an unfinished rekey

**Found by** a model testing the operator's tools.

**How it showed.** It said that it had replaced every key, and a leaked copy of the credentials still worked.

**Cause.** It installed the generation that the earlier rekey had made, which was in use already.

**Fix.** It always makes a fresh generation.

**Cost.** None.

**Test.** tests/cluster/test_unfinished_rekey.py.
