# A scrolling cursor that fell back repeated and lost rows

**Found by** a model testing the explorer and clients.

**How it showed.** After `FETCH 4` and `MOVE BACKWARD 2`, a `FETCH ALL` that met a false error repeated one of the first two rows, and lacked one of the next two.

**Cause.** The [second plan](false-errors-without-fallback.md) had to begin with the same rows, but in any order. That is enough only if no row is read again. No release has the bug.

**Fix.** For a cursor that can scroll, their order must be the same too, whether or not it has gone back yet.

**Cost.** Otherwise it keeps the first error.

**Test.** `tests/cluster/test_fallback.py`: `test_a_scrolling_cursor_keeps_each_row_in_its_place`.
