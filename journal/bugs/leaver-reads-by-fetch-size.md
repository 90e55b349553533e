# After `group leave`, a prepared statement with a fetch size read every row

**Found by** a model testing rights.

**How it showed.** A member read a colleague's view under the group's policy, in an open transaction. After `group leave` the
same Bind and Execute, with a row limit, gave the rows that the policy had hidden.

**Cause.** Her backend held its locks, so it took no invalidations, and PostgreSQL checked the view by the old membership. The extension
then loaded the new policies, which were none, and checked again only the fact table, as the view's owner. A `SECURITY DEFINER`
function that was granted to the group had the same gap.

**Fix.** Invalidations are taken before PostgreSQL's own check. `CheckRights` then checks every relation of the plan, and the right to each
`SECURITY DEFINER` function that the transaction has prepared a call of, together with the policies.

**What failed on the way.** The first fix left out `USAGE` on a schema, which PostgreSQL checks only as it looks up a name. Where that was the group's only
right, the leaver still got every row. A session now remembers the schemas that it has used, and those are checked too.

**Cost.** Some microseconds for each statement and fetch. A transaction that has lost the right to one such function can read by no other until it ends.

**Test.** `test_a_leaver_gets_nothing_by_a_fetch_size` in `tests/cluster/test_lost_rights.py`.
