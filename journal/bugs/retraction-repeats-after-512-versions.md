# A command that was cut off for 512 versions committed again

**Found by** a model testing the core under faults.

**How it showed.** The host of a `retract --where` was cut off just after the catalog had answered its commit. New facts were loaded, and 512 versions passed. When the link returned, the command removed those facts too.

**Cause.** A root lists its last 512 ancestors, and `Cluster::Publish` reported an older one as a conflict, after which commands try again.

**Fix.** [That of the repeated retraction](retraction-runs-twice.md): any failure to publish leads to the look in the state's list of commands, which has no limit.

**Test.** `ACommitIsFoundAfterMoreVersionsThanARootLists` in tests/unit/node/change_test.cc.
