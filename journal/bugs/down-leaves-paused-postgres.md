# `down` returned while a paused PostgreSQL lived

**Found by** a model testing the operator's tools.

**How it showed.** With the postmaster paused, `down` exited 0 and left it there, with its port and shared memory.

**Cause.** `down` resumed, killed and awaited only the gateway. The signal that PostgreSQL gets at its parent's death stays pending while it is paused.

**Fix.** `down` and `restart` find the postmaster and its children, even if the gateway is already dead, and treat them as they do the
gateway. The id in `postmaster.pid` counts only if that process was started on this very folder.

**Cost.** None.

**Test.** `tests/cluster/test_paused_postgres.py`
