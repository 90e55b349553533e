# A cursor that fell back misjudged its partitions

**Found by** a model testing cursors. The wrong answer was found while mending that.

**How it showed.** A cursor kept a false error if a parameter had pruned a partition of an own table, or a whole subquery. And if its transaction detached a partition after `DECLARE`, the second plan left out that partition's rows, with no error.

**Cause.** The second plan's tables were compared with the first plan's, and only for additions. But the second is generic, and so has what the first has pruned.

**Fix.** As it opens, a cursor notes the tables that its statement names, with their descendants. It also notes the versions of the catalog's rows that link them. The first error stands if any link has come or gone, or if a new plan has another table.

**What failed on the way.** The first fix compared sets of tables. A model testing it moved a partition between two tables that the cursor read, and got wrong sums. With a spare plan that crashed the server, as a bare `DETACH` had done before. The second let a spare plan pass a new link, and another model lost the rows of a default partition that way.

**Rejected.** A spare plan, made at `DECLARE`, for each such cursor. A generic plan prunes as it starts, by the partitions of that time, so it too could lose a detached one.

**Cost.** A look-up for each table as a cursor opens.

**Still open.** The false error stands after any such change, even of a partition that neither plan reads. `test_a_cursor_falls_back_after_a_partition_is_attached` is expected to fail.

**Test.** `test_a_cursor_falls_back_though_a_parameter_pruned_a_table` and `test_a_cursor_follows_no_partition_that_is_moved_later`, in tests/cluster/test_fallback.py.
