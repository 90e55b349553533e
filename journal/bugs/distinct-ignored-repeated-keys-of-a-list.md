# `DISTINCT` ignored a list's repeated keys

**Found by** a model testing the planner.

**How it showed.** With two episodes for each participant, a count of `DISTINCT pid, EXISTS (... BETWEEN e.start AND e.start + 30)` was 100, not 200.

**Cause.** A key that reads only a look-up by participant is dropped, which is right only if the look-up has one row. That was demanded only if the key named its column directly, and not from inside an entity aggregate.

**Fix.** `Lowering::Varies` demands it of every look-up behind a value that it calls constant, through all aggregates. Sort keys go through it too.

**Cost.** With repeated keys, such a statement runs as steps. With text ids, PostgreSQL may finish it.

**Test.** `tests/cluster/test_composed_statements.py`: "DISTINCT by a count within a list's dates".
