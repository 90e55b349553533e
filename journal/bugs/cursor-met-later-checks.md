# A cursor failed for a dropped function, or for a domain's later check

**Found by** a model testing cursors.

**How it showed.** After `DECLARE`, `DROP FUNCTION` of a call that planning had replaced by its value gave XX000 in `FETCH ALL`. `ALTER DOMAIN ... ADD CHECK` gave 23514. PostgreSQL answers both.

**Cause.** `FETCH ALL` from a cursor that can't scroll was run as a plain statement is: it looked at the statement's functions again, and started a new executor, which reads the domains' checks. A second plan was also made after the change.

**Fix.** It uses the cursor's own executor, as any other `FETCH` does. A cursor that casts to a domain with no checks gets its [spare plan](cursor-took-up-later-definitions.md) as it opens.

**Left.** A second plan's executor starts when it is needed. So a cursor that meets a false error takes up a change to a domain that already had checks. A protocol's named portal with a parallel plan is still run as a plain statement.

**Cost.** A cursor with such a domain is planned twice.

**Test.** `test_a_cursor_outlasts_what_it_was_declared_with` in tests/cluster/test_fallback.py.
