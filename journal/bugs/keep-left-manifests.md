# `backup --keep` left manifests that held the withdrawn

**Found by** a model testing restores.

**How it showed.** A killed backup left `epochs/*.tmp`, which has shared tables' rows. An earlier release's manifest of a kept epoch stayed too, with any facts that it had only marked.

**Cause.** Pruning went by epochs, and looked for temporary files only in `files/`.

**Fix.** Each backup deletes temporary files that start as a manifest does. `--keep` deletes the earlier manifest if it awaits a purge.

**Cost.** In that case `--keep` takes the upgrade's way back an epoch sooner.

**Test.** `test_a_backup_deletes_an_interrupted_manifest` and `test_keep_deletes_an_earlier_releases_unpurged_backup` in tests/cluster/test_removals_told.py.
