# A `create` or `release create` that committed twice undid a drop

**Found by** a model testing retries.

**How it showed.** Each was paused just after it had sent its commit, and what it had made was dropped. The table came back empty, and the release came back with a later epoch.

**Cause.** [That of the repeated retraction](retraction-runs-twice.md). Their guards looked only for the name.

**Fix.** The same, at no further cost.

**Test.** The cases "create" and "name a release" in tests/cluster/test_lost_answers.py.
