# After `alter` added a column, older views streamed their facts

**Found by** a model testing SQL.

**How it showed.** A view with a range join, which was answered from partial groups, failed with 54000 past 5 million facts. Its own text still
worked.

**Cause.** A stored view lists the columns that the table had then. The groups were given today's, so the new column took the first aggregate's place.

**Fix.** The groups have only the columns that the view lists.

**Cost.** None.

**Test.** tests/cluster/test_view_from_before_alter.py.
