# Dropping a level while cuboids were being built crashed every node

**Found by** the seeded comparison of cells with scans and DuckDB, in two of its first ten new histories once they included `alter`. No release had it.

**How it showed.** `alter --drop` ran during `optimize`. Each node that was asked to count people then aborted, and the build moved on to the next until none was left.
The controller's own builds take the same path.

**Cause.** The round that was running was rightly thrown away. But it was run again from the same choice of cuboids, and some of those had the dropped column.

**Fix.** A choice holds only until a column is dropped. The cuboids are then chosen again.

**Cost.** One more choice.

**Test.** `test_cuboids_are_chosen_again_if_a_column_is_dropped_between_rounds` in tests/cluster/test_people_in_cells.py.
