# A gateway dropped analysts' own views

**Found by** a model testing rights and sharing.

**How it showed.** The nodes restarted while a gateway refilled a large shared table. Every view and materialized view on that table was then gone, with no word in any log. Sharing with other columns, `unshare`, `group remove`, `drop` and `recover` did the same by design.

**Cause.** Whatever the gateway couldn't make or no longer wanted went by `DROP ... CASCADE`, in three places.

**Fix.** The gateway drops nothing with `CASCADE`. A retired relation loses its name at once, and its rows when no transaction holds it or a purge comes. It is dropped only when nothing depends on it. Reading it fails with 42P01.
If it is shared again with the same columns, the same relation comes back. A large table whose fill fails isn't retired at all: its readers get 08006.

**Cost.** An empty relation, and a removed group's role and schema, stay for as long as somebody's view needs them. A materialized view of a dropped table keeps its rows, like any other copy.

**Not done.** Pointing views at a successor with other columns, or at a restored fact table. They fail clearly, and their owners can replace them.

**A view that gains a column and loses it.** It gains it in place, and PostgreSQL can't take one from a view, so the view was retired with all its readers. Pointing their stored queries at the new view mended some, and left functions that return its rows. [Now](../gateway-ddl.md) `share` refuses to take a column from a view that has dependents.

**Test.** `tests/cluster/test_kept_views.py`, and `test_what_is_declared_again_has_its_new_form` in `test_recovered_schemas.py`.
