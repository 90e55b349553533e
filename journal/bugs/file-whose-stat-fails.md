# `status` said purged while a node kept a file whose `stat` had failed

**Found by** a model following the earlier models' leads.

**How it showed.** With `stat` of one old file failing, `purged` became true and the file still had a withdrawn participant's id.

**Cause.** A listing left out any entry that it couldn't examine, so clean-up never saw it.

**Fix.** A listing leaves out only what is gone. A node counts a file that it can't examine as lost, and clean-up deletes it by its name. For other callers, such as a backup, the listing fails.

**What failed on the way.** At first it failed for the node too. One bad inode then took the whole disk out of use, which stopped the withdrawal in a cluster of three nodes with a disk each.

**Cost.** None.

**Test.** `LocalFiles.OnlyWhatIsMissingCountsAsAbsent` and `AFileThatCannotBeExaminedIsCleanedUpAndCostsNoDisk`.
