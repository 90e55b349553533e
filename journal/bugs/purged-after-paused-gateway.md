# `purged` is true while a gateway that was paused keeps a withdrawn id

**Found by** a model trying to break the fix for gateways' files.

**How it showed.** The gateway was paused during `withdraw`, with a transaction open. Its dictionary image had the id until that
transaction ended.

**Cause.** Its pin came after the version's state was deleted, so the controller drops it. The probe of gateways asks only whether
they are alive.

**Fix.** The controller asks each gateway whether it has purged that version. It says no while anything holds an earlier view, pinned or not.

**Cost.** None.

**Test.** tests/cluster/test_purge_after_pause.py.
