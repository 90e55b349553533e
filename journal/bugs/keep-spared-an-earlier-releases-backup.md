# `backup --keep 1` spared an earlier release's backup that held removed facts

**Found by** a model testing upgrades and backups.

**How it showed.** After an upgrade from 0.4.0, a set-aside table with a withdrawn id was unshared, or a release that kept a retracted batch was dropped. `backup --keep 1` then succeeded, and the folder still had the id.
Separately, a backup in the first seconds after an upgrade from 0.3.1 passed a shared table that the controller was about to set aside.

**Cause.** Neither `unshare` nor `release drop` makes an epoch, so the old manifest was of a kept epoch. It stays as the way back, unless a fact table awaits its purge, and nothing else was looked at.
And `backup`, unlike `create`, `withdraw` and `restore`, didn't review the shared tables first.

**Fix.** The old manifest also goes if it has shared rows, or a release of an earlier epoch, that the new one lacks. `backup` reviews first. If it can't, it still backs up, and then warns, or fails with `--keep`.

A wrong guess: that a dropped release shows as a missing frozen table. Until a purge, a release's facts are marked rows of the live table.
A model testing the fix then lost the way back by dropping a release that had kept nothing. So a dropped release now counts only if the old manifest has marks or frozen tables.

**Cost.** With `--keep`, a change to a shared table after the upgrade ends the way back, as the next load does.

**Test.** tests/cluster/test_backups_after_upgrades.py.
