# After `group leave`, a view of the leaver's own still reads a colleague's public view

**Found by** a model trying to break the fixes of rights.

**How it showed.** The group's `USAGE` on a schema was the only gate. She then read all 3,000 facts, where the group's policy had
shown 750.

**Cause.** `CheckSchema` checks only schemas in which the session has looked up a name, and a stored definition holds OIDs.

**Fix.** Every read of a relation needs `USAGE` on its schema, however it was named. An administrator's schema that was never granted is exempt, since it
can't have been a gate. So does a call of a `SECURITY DEFINER` function, unless every definition that names it, within the caller's reach, belongs to somebody
who has `USAGE`.

The first fix asked that of every caller. A model trying to break it found that it closed an administrator's view or policy over a function in a private schema.

**Cost.** Stricter than PostgreSQL: a view fails once its owner lacks `USAGE` on the schema of what it reads.

**Test.** tests/cluster/test_leavers_view.py.
