# One `release drop` also dropped a later release of that name

**Found by** a model testing the core under faults.

**How it showed.** The command was paused just after it had sent its commit. The name was given to a later epoch, which alone kept a retracted batch. The command woke, dropped that release, and exited 0.

**Cause.** [That of the repeated retraction](retraction-runs-twice.md). The second try went by the release's name.

**Fix.** The same, at no further cost. The command also drops only the release that it first saw, in case it is paused before its commit.

**Test.** The case "drop a release" in tests/cluster/test_lost_answers.py.
