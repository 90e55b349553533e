# A release gave other answers after `alter`, and said that it had not changed

**Found by** a model comparing the manual with its promises.

**How it showed.** Once two names are exchanged, a published statement reads another column. Once an integer is a bigint, `sum(x) / count(*)` has a fraction.

**Cause.** Only a loss of facts set `changed`.

**Fix.** A rename or a change of type sets it too, as does the drop of a column, even if the release has no fact of that table. A numeric's precision changes no value, so it doesn't.

**What a reader can still see.** These were tried on one release, in turn. No fact changed.

| `alter` | Statement | Before | After | `changed` |
|---|---|---|---|---|
| adds `cm` | `SELECT *`, and a `NATURAL JOIN` with a list that has `cm` | 2 rows joined | another column, and no row joined | false |
| widens `kg` | `sum(kg) / count(*)` | 1 | 1.4 | true |
| renames `kg` | the same | 1.4 | 42703 | true |

Grants, consent, named measures and shared tables are also today's. 0.4.0 gave the same answers, and its guide said that a release has the present columns. Its tests require `changed` to stay false after a column is added.

**The promise.** It was reworded to "loses facts only by", which would also have let a release gain or alter facts. It has 0.4.0's words again, with the guide's condition beside it. Read as "no answer changes", those words were never true, and aren't now.

**What else was weighed.** Neither was built.

- Keeping a release's own names and types. Nothing stored says whether a widening came before a release or after it, so that needs a new format. It also needs a foreign table for each release, and breaks statements that use the present names, as 0.4.0 told them to.
- Refusing `alter` while a release has the table. 0.4.0 promised that a renamed column keeps its releases, and an integer could then never be widened before it overflowed.

**Cost.** None.

**Test.** `test_a_release_says_that_its_columns_have_changed` and `test_so_does_a_release_whose_table_was_empty` in tests/cluster/test_removals_told.py.
