# Two kinds of view failed after a change of columns

**Found by** a model testing statements.

| How it showed | Cause | Fix |
|---|---|---|
| A `UNION ALL` gave 42703 for a dropped column that nothing read | Steps bind all of a set operation's columns | A dropped one is bound as NULL, and its reader is left to PostgreSQL, whose scan fails |
| `max((k, n)) > (2, 3)` gave 42804 after a widening | One row's fields were widened, and the other's weren't | A view that compares unnamed rows keeps its old types throughout |

**Cost.** The second kind fails with 22003 for a value that needs the wider type, until it is made again.

**Test.** `test_a_union_fails_only_if_its_dropped_column_is_read`, and the last three of `NARROW`, in `tests/cluster/test_widened_views.py`.
