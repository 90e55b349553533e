# Two elements of one `array_agg` can be the same row

**Found by** a model testing with public files.

**How it showed.** `a[1]` and `a[2]` gave one row twice, when an array of another order was subscripted between them.

**Cause.** `StepLowering::ElementOf` adds a window for each subscript, and ties follow the window before it.

**Open.** Not tried yet. Subscripts of one order should share a window.

**Cost.** None.

**Test.** `elements of two arrays`, in tests/cluster/test_edges_of_sql.py, expected to fail.
