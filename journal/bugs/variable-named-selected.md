# An expression that began with a name such as `selected` read two epochs

**Found by** a model trying to break the fix for one epoch in a statement.

**How it showed.** `selected := total() - later()` saw a load between its two calls.

**Cause.** The fix told PL/pgSQL's expressions from statements by their first six letters.

**Fix.** It looks for the whole keyword.

**Cost.** None.

**Test.** tests/cluster/test_assigned_epoch.py.
