# `load` and `drop` exited 0 and did nothing under a catalog that had gone back

**Found by** a model testing the core.

**How it showed.** The catalog restarted from old disks, before any controller had put it right. `load` said that a batch "was already
loaded" although it had since been retracted, or its table dropped and made again. `drop` left a table that had been made again.
`withdraw` said that a later table didn't exist.

**Cause.** `Cluster::Latest` gave the catalog's version. Publishing it proved only that it was an *ancestor* of the witnesses'.

**Fix.** `Latest` gives the witnesses' version, so every command, and every change's base, does. Only `node remove --lost-witnesses`, and the
choice of how long to wait, read the catalog alone.

**Cost.** One round of the witnesses for each look-up. `load --dry-run` needs them too.

**Test.** tests/cluster/test_stale_catalog_commands.py.
