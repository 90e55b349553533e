# A `RANGE` frame of days was wrong for an infinite date

**Found by** a model testing with public files.

**How it showed.** Rows with `coalesce(end_date, 'infinity')` fell out of their frames.

**Cause.** The nodes added days to the number that stands for infinity. A frame did not say that its key was a date.

**Fix.** It says so, and an infinite date is not moved.

**Cost.** One field in a message.

**Test.** `a frame of infinite dates`, in tests/cluster/test_edges_of_sql.py.
