# Held cursors, and cursors over functions, gave facts after `revoke`

**Found by** a model testing rights, and one reading the code against PostgreSQL's.

**How it showed.** A held cursor still gave rows to PL/pgSQL's `FETCH` and to `cursor_to_xml`. A cursor over a function gave them to a plain `FETCH`.

**Cause.** Stored rows pass no executor, and only SQL's `FETCH` was guarded. The check went by the cursor's plan, which doesn't name what its functions read.

**Fix.** Each portal records what it has read, itself or by functions, and under which policies. That is checked on each way to its rows: the executor,
`FETCH`, PL/pgSQL's plugin hook, the preparing of `cursor_to_xml`, and the first row sent for the protocol's Execute.

**Cost.** `cursor_to_xml` fails while any stored cursor of the session has lost its rights. The extension takes PL/pgSQL's one slot for a plugin.

**Test.** `test_no_way_to_what_a_group_gave_outlasts_leaving_it` and `test_a_leaver_gets_nothing_by_a_fetch_size` in `tests/cluster/test_lost_rights.py`.
