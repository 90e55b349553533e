# Differences that SQL leaves open

Each of these can differ from an ordinary table. `tests/cluster/test_left_open.py` shows PostgreSQL itself giving two outcomes for one statement and the same rows.

| Difference | What changes PostgreSQL's own outcome |
|---|---|
| The order after a window, with no `ORDER BY` | The order in which the rows are stored |
| The order between unsorted branches of a `UNION ALL` | A parallel plan, by its manual. Within a branch, the order in which the rows are stored |
| The order of look-ups for a recursive `WITH` | The join's method |
| Ties under an `ORDER BY`, where PostgreSQL can't see that the rows are sorted already, as through `(r).*` | The sort's method |
| Whether a cursor calls a function that was replaced before its first `FETCH`. In what the nodes compute, it does | Whether the function can be inlined |
| Which of two equal values a group shows | The order in which the rows are stored |
| An error in a group past the `LIMIT`, or on the other side of an empty join | Sorting or hashing, and which side is read first |
| No error for a value that can't change the answer | The order in which the rows are stored, or how the statement is spelt |

PostgreSQL's manual, under "Expression Evaluation Rules", says that the order of evaluation isn't defined, and that parts which don't decide the result might not be evaluated.
The last row is the weakest: for one spelling, such as an unread column of a stored `WITH` query, PostgreSQL 18 raises the error under every plan. [An attempt to mend that failed](bugs/errors-of-unneeded-values.md). The answer here is the one that any value in its place would give, which the judge of random statements checks.
