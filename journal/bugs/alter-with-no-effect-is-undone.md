# A paused `alter` undid a later one that had changed nothing

**Found by** a model testing [the fix of the order of commands](retried-load-undoes-a-later-correction.md).

**How it showed.** An `alter` with a wrong NULL was paused. The operator gave the right schema, which the table still had. The first woke and committed, and the next batch was misread.

**Cause.** The later one committed nothing, so its place was not recorded.

**Fix.** Every `alter` commits.

**Cost.** One that changes nothing makes a new version, in the same epoch.

**Test.** `test_one_that_is_paused_before_its_commit_undoes_no_later_one` in tests/cluster/test_lost_answers.py.
