# An `alter` that committed twice took back a later one

**Found by** a model testing retries.

**How it showed.** An `alter` that added a column was paused just after it had sent its commit. Another declared that -1 is NULL there. The first woke and put its own schema back, so the next batch loaded -1 as a dose.

**Cause.** [That of the repeated retraction](retraction-runs-twice.md). An added column leaves no record that a guard could have looked for.

**Fix.** The same, at no further cost.

**Test.** The case "add a column" in tests/cluster/test_lost_answers.py.
