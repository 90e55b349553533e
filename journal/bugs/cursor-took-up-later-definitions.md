# A cursor that fell back took up later definitions

**Found by** a model testing cursors, as what [an earlier fix](false-errors-without-fallback.md) had left.

**How it showed.** A cursor met a false error and was planned again. It then used a function or a function's view that its own transaction had replaced since `DECLARE`, or one that a new search path found.
It also used an `IMMUTABLE` function that another transaction had replaced.

**Cause.** The check passed over the cursor's own transaction, and went by the plan's list of functions. That list lacks any call that planning has replaced by its value, and all that such a call calls.

A `FETCH ALL` from a cursor that can't scroll had no check at all.

**Fix.** A cursor or a named portal that calls any user's function gets PostgreSQL's own plan when it is opened, and keeps it in reserve. It then gives PostgreSQL's answer.

**What failed on the way.** The first fix kept the first error once the search path had changed, the transaction had defined anything, or another had defined a function. A model testing it showed that this was both too little and too much.
It missed renamed schemas, time zones and truncated tables. And it gave false errors where a snapshot is older than the cursor, or a function with its own search path had opened it.

**Cost.** Such a cursor is planned twice, and its `IMMUTABLE` calls of constants are evaluated once more.

**Left.** The plan that follows outgrown look-ups, or a load during planning, is still made when it is needed. So is an unnamed portal's. The first error stands if a function that it lists has been replaced.
Other changes can reach it, [as they reach any function that isn't inlined](../what-sql-leaves-open.md).

**Test.** `tests/cluster/test_fallback.py`: `test_a_cursor_takes_up_no_change_of_its_own_transaction` and the next.
