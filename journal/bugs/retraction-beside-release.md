# Retracting a batch that a release keeps used up the room of nearly full disks

**Found by** a model testing the core

**How it showed.** With a third of the facts' bytes free, the rounds took all the room within ten seconds, and kept it. Loads failed with
"No space left", and no table could rewrite a slice for a later withdrawal.

**Cause.** A round was assumed to free its old runs once every table with a mark had rewritten them. The release's frozen copy keeps the batch, and so
the runs. If the copy is marked too, for batches that came after the release, the two come to different runs, with the same result.

**Fix.** `SlicesThatWait`: where a table's relatives keep every batch that it is erasing, the slices that share runs with them wait until all their
new runs fit. One slice goes ahead, to show how much a slice grows. Reckoning with a whole copy would stop rewrites that take little room. A slice that may
hold a withdrawn participant never waits, and nor does a table that is erasing a batch which nothing keeps.

**Cost.** Until the release is dropped or space is added, the table stays marked: it has no cubes, isn't compacted, and `purged` is false. That was so before, but now also
if the new runs would take over four fifths of the room, or would fit only because the copy's own rewrite shrinks it. The controller's log says why, and `status` doesn't.
[What is left open](withdrawal-behind-kept-batch.md).

**Since then** [releases share the table's runs](../releases.md), so such a retraction rewrites nothing, and that code is gone.

**Test.** `tests/cluster/test_retraction_beside_release.py`. A first case, of a small batch in runs of its own, was given up, since compaction had merged it.
