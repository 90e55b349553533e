# Changing columns by PostgreSQL's own DDL

**The problem.** The gateway added, renamed, widened and dropped columns by editing `pg_attribute`, so as to wait for no reader. It then had to refit every stored expression itself, in about 1,900 lines. A review counted 22 bugs there. The last was that `pg_constraint` and `pg_attrdef` hold expressions too: after a drop, a `CHECK` passed rows that it had refused, since PostgreSQL takes a dropped field for NULL. `pg_dump` also wrote `"?dropped?column?"`.

**Options.**

| Option | Verdict |
|---|---|
| Refit those two catalogs too | It leaves indexes, triggers' conditions, statistics and partition keys for the next bug |
| `ALTER ... TYPE` and `DROP COLUMN`, refusing while anything depends | Any analyst's view could veto the removal of an identifying column |
| The same with `CASCADE` | It drops analysts' work |
| Move the old foreign table aside, and let it read the facts itself | Each earlier table needs its own copy of every grant, and every scan a narrowing with a check |
| Move it aside, and plan it as a view of the present one | **Chosen.** Rights, policies, audit and scans see only the present table. Narrowing is an ordinary cast |

The table moves aside on every widening or drop, and the usual clearing away drops it if nothing depends on it. That is one path, with no race against a new dependent.

**Locks.** Holders get five seconds, and are then ended, as on a hot standby. The DDL has to come after the rights' serial is shown, because a statement holds its locks while it waits for that serial. In between, the server's version says `altering`, for which `CREATE VIEW` waits.

**Shared views.** A gateway used to overwrite its catalog for the moment of parsing one. It now puts a subquery in place of each source that differs from what was recorded. It parses twice, so that readers need grants only on the columns that are read.

A view with analysts' own dependents may only gain columns at its end. `share` can see only its own gateway's dependents, and `unshare` frees the name, so backends still refuse a function whose text would fill retired rows by place. That check now covers parameters and PL/pgSQL's variables. It costs some right calls on stored rows, which must be made again.

**Rows of an earlier view.** `DECLARE r v; SELECT * INTO r FROM t` filled the wrong fields once `t` had lost a column of `v`. On an ordinary table the drop would have taken `v` with it.

| Option | Verdict |
|---|---|
| Compare the names of each `INTO` with its row's | It misses assignments, `RETURN QUERY` and SQL's functions, and refuses aliases that are right |
| Refuse the rows of all that `CASCADE` would have dropped | It also refuses a view that takes only sound columns from such a view |
| Follow each output to its origin, and for a computed one take all that the view reads | **Chosen**, in `row_types.cc` |

A check as the function begins would miss a drop in its middle, so it locks the table. A procedure loses that lock at each commit, so PL/pgSQL checks again around any statement during which the catalog changed.

A view that a transaction held used to be retired with no successor, which took it from the whole group. Now a new view takes its name at once, and nobody is ended, unless an analyst's own object depends on it. Then it is replaced in place after the grace.

**What failed.**

- A function that raises stood for a dropped column. The planner took it for a constant, and left it out of a `DISTINCT`: a wrong answer, which an older test caught. Raising when it was bound then refused statements that never read it, since a subquery is bound with all its outputs. A pass before the planner now follows each dropped column up through the outputs.
- PostgreSQL writes a whole row as `t.*::public.t`. That cast a stand-in's row to today's type by place, and two gateways gave one column different types.

**Earlier databases.** The extension's update shows again each hidden column that something depends on, and the gateway then moves that table aside. Other hidden columns stay, and act as dropped ones do. A view that 0.4 had widened in place keeps its wide type, but if it is shared, a gateway that makes it again gives it the type that it was shared with. So one that others' objects depend on isn't made again, and stays on the earlier table.

**Not done.** A dropped fact table and a retired shared object still lose their names by an `UPDATE` of `pg_class`, so that `drop` and `unshare` end no session. Only the name changes. A shared view with a column of a fact table's row type can't be made again once a column that it names has changed. Nothing was timed: a cast of a widened entity probably keeps an old view from joining in place.

**Older cases that this makes obsolete.** drivers/03, which expects an idle cursor to outlast a widening. `test_earlier_tables.py` tests the grace and readers beside changes, `test_widened_views.py` that views keep their types and answers, and `test_a_prepared_statement_goes_by_the_new_names` what its name says.

## What 0.4.1 did better

| Matter | Now |
|---|---|
| A `security_barrier` view was pushed down after a drop | Mended: the subquery of an earlier table counts as the scan. A cast that can fail still keeps the barrier |
| Masked users read views of a widened column | Half mended: they read the view's other columns. The cast back fails on a large value, and under a narrow filter that tells of one person. The cure is to aggregate the wide column, and to choose the aggregates and operators again for its type. Not built |
| Adding a column waited for nobody | Not mended. `ADD COLUMN` needs the exclusive lock, and 0.4.1 avoided it only by editing `pg_attribute`. With no limit to the wait, one idle session would keep the column from its gateway |
