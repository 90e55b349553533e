# A cursor that fell back misjudged its partitions

**Found by** a model testing cursors. The wrong answer was found while mending that.

**How it showed.** A cursor kept a false error if a parameter had pruned a partition of an own table, or a whole subquery. And if its transaction detached a partition after `DECLARE`, the second plan left out that partition's rows, with no error.

**Cause.** The second plan's tables were compared with the first plan's, and only for additions. But the second is generic, and so has what the first has pruned.

**Fix.** As it opens, a cursor notes the tables that its statement names, with their descendants. The first error stands if a later plan has any other, or if one that either plan reads has left its parent.

**Rejected.** A spare plan, made at `DECLARE`, for each such cursor. A generic plan prunes as it starts, by the partitions of that time, so it too could lose a detached one.

**Cost.** A look-up for each table as a cursor opens.

**Test.** `test_a_cursor_falls_back_though_a_parameter_pruned_a_table` and `test_a_cursor_loses_no_partition_that_is_detached_later`, in tests/cluster/test_fallback.py.
