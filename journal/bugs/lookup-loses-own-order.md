# A look-up for a list's rows lost its own ORDER BY

**Found by** a model testing the fix of [lookup-loses-order](lookup-loses-order.md), which caused it.

**How it showed.** `FROM (VALUES (5)) s(pid), LATERAL (SELECT ... ORDER BY serial DESC) l LIMIT 1` gave the earliest visit.

**Cause.** That fix sorts the result by the list's position, so the look-up's sort seemed needless and was dropped. Keeping it wouldn't be enough: the
rows of one position tie, and PostgreSQL's sort isn't stable.

**Fix.** If a lateral subquery is sorted and may give several rows, PostgreSQL runs the join.

**Cost.** A request for each row of the list. An `ORDER BY` on the whole statement avoids that, as does `LIMIT 1` in the look-up.

**Test.** tests/cluster/test_order_within_lookups.py.
