# A kept cohort served a session in another time zone

**Found by** a model testing the caches.

**How it showed.** A cohort that an own table of over 1 MiB gave by `age()` of two instants, by a window's frame of days, or by `AT TIME ZONE 'CST'`, had the
people of whichever session asked first. So had one on a virtual column that prints a double, under another `extra_float_digits`.

**Cause.** The key had no settings, since only queries that PostgreSQL calls immutable are kept. But PostgreSQL says so of several functions that follow a setting.
A frame's functions and a virtual column's expression are not in the query's tree at all.

**Fix.** The key has every setting by which PostgreSQL reads, writes or reckons values. That replaces the special case of `quote_ident`. A list of the
mislabelled functions was not tried: it would have missed the frame and the column.

A search of `pg_proc` for the same mistake found two more kinds, which depend on the catalog and not on a setting. `jsonb_object_agg` is immutable though its transition function
is not, and prints an enum's labels, which can be renamed. `to_tsvector` reads a configuration that can be altered. Both gave stale cohorts. An aggregate now counts as
its parts, and a query with an oid of any kind is not kept. A model testing that fix hid `to_tsvector` in a virtual column, so those that the query reads are now searched too.

**Cost.** Sessions with different settings read the table once each. Nodes still fetch equal rows only once. Cohorts by text search or `jsonb_object_agg` are read for each statement.

**Test.** tests/cluster/test_cohorts_of_other_sessions.py. Each of its changes but that of `quote_ident` gave a wrong count before the fix.
