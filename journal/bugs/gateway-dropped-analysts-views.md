# A gateway dropped analysts' own views

**Found by** a model testing rights and sharing.

**How it showed.** The nodes restarted while a gateway refilled a large shared table. Every view and materialized view on that table was then gone, with no word in any log. Sharing with other columns, `unshare`, `group remove`, `drop` and `recover` did the same by design.

**Cause.** Whatever the gateway couldn't make or no longer wanted went by `DROP ... CASCADE`, in three places.

**Fix.** The gateway drops nothing with `CASCADE`. A retired relation loses its name at once, and its rows when no transaction holds it or a purge comes. It is dropped only when nothing depends on it. Reading it fails with 42P01.
If it is shared again with the same columns, the same relation comes back. A column that a recovery lost is hidden, as a dropped one is. A large table whose fill fails isn't retired at all: its readers get 08006.

**Cost.** An empty relation, and a removed group's role and schema, stay for as long as somebody's view needs them. A materialized view of a dropped table keeps its rows, like any other copy.

**Not done.** Pointing views at a successor with other columns, or at a restored fact table. They fail clearly, and their owners can replace them.

**A view that gains a column and loses it.** It gains it in place, and PostgreSQL can't take one from a view, so the view was retired with all its readers. A reader's stored query lists the columns that it was made for. If the new view begins with those, the gateway now points the query and its dependencies there. So it does one that passes whole rows to what takes any, as `to_jsonb(t)` does. Hiding the column was rejected, because its readers would get NULL.

**Open.** A function that returns those rows still fails, as does a view with a column of their type. `test_a_function_of_whole_rows_comes_back_after_a_view_has_had_more_columns` is expected to fail. Two fixes were worked through on paper: giving the old row type to the new view, and giving the function the new type. Nothing records which columns a function's text was written for. So with either, one that was made for `(a, b)` would give `b` as `c`, once the view had been `(a)` and then `(a, c)`. A clear error is better.

**Test.** `tests/cluster/test_kept_views.py`, and `test_what_is_declared_again_has_its_new_form` in `test_recovered_schemas.py`.
