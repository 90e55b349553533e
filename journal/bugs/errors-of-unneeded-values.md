# A statement answered where PostgreSQL always raises an error

**Found by** random statements, and a model reading the journal.

**How it showed.** No error came from `(SELECT NULL::integer) + days * 700000000`, from an unread `1 / days` in a stored `WITH` query, or from a participant's
`HAVING count(*) > 0 OR sum(1 / days) > 0`. The answer was the one that any value in that place would give.

**Cause.** The nodes compute only what the answer needs.

**Fix, for the first only.** When a subquery's NULL folds a call away, `compile/arguments.cc` first has the nodes compute the other operands, for the rows that reach them.
A model testing that got a false error from an operand whose guard is written after it. So only the last condition's operands are tried.

**What failed.** aa1ede46 counted a stored `WITH` query's columns that may fail, and such aggregates under a `HAVING`, in a statement of their own. Its first version gave a false error for groups
that an outer `WHERE` excludes, so it was kept from joins, limits, windows and `DISTINCT`. We took it that no plan could then skip the value. A model testing it found two that do:
a false guard such as `WHERE (SELECT min(n) FROM large) > 0`, and PL/pgSQL's `SELECT INTO`. Past a million facts, both had answered rightly and now failed.
An unread `md5` also went from under 0.01 s to 3.5 to 5.4 s. In 4,000 random statements the judge excused 30 missed errors before it, and 30 after. So it was undone.

**Open.** The rest of the kind. Every way in which a plan may skip a value would have to be modelled, or large tables get false errors in place of right answers.
Seed 37183500714 is one: an unread average of `infinity - infinity`, in a stored `WITH` query.

**Test.** `tests/cluster/test_finished_by_postgres.py`. `test_an_error_in_a_value_that_nothing_needs_is_raised` is expected to fail.
