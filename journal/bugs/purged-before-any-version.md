# `purged` was true while the controller had yet to read a version

**Found by** a model testing the core.

**How it showed.** After a whole stop, with only the catalog and controllers started, `status --json` gave `purged: true` and
`under_replicated: 0`, while a node still had withdrawn facts.

**Cause.** The figures were those of the empty state that a controller starts with.

**Fix.** They are `null` until it has read one. `purged` is false while the witnesses can't confirm the version.

**Cost.** None.

**Test.** tests/cluster/test_pending_purge.py.
