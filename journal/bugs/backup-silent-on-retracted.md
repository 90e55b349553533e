# `backup --keep 1` kept a retracted batch without saying so

**Found by** a model testing the operator's tools.

**How it showed.** A frozen copy had yet to be purged of it, so the only backup held it, against what `retract` had said.

**Cause.** `backup` warned of withdrawn participants that were only marked as erased, but not of batches.

**Fix.** It warns of those too. A restore keeps the mark, so no query ever saw them.

**Cost.** None.

**Test.** `tests/cluster/test_unfinished_removals.py`
