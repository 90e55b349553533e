# A restored etcd snapshot could revive a change whose files were deleted

**Found by** a model reading the commit against how etcd restores a snapshot.

**How it showed.** In a test with a catalog in memory. A writer paused just before its notice, its files were cleaned up, and the
catalog went back in the same term. The batch was acknowledged without its files. It was not shown on a real etcd.

**Cause.** Every guard took a new term as the sign of going back. A restored etcd counts terms from the start, and can have the same cluster id.

**Fix.** A change can only have ended if its lease went unrenewed for its whole lifetime. The writer measures that itself, and then acts as
after an election: it retags and checks its files before it commits.

**Cost.** That check, after a pause or outage of over 10 s.

**Test.** `ChangeTest.AWriterThatASnapshotBringsBackNeverCommitsDeletedFiles`.
