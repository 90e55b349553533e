# A cursor that fell back took up later definitions

**Found by** a model testing cursors, as what [an earlier fix](false-errors-without-fallback.md) had left.

**How it showed.** A cursor met a false error and was planned again. It then used a function or a function's view that its own transaction had replaced since `DECLARE`, or one that a new search path found.
It also used an `IMMUTABLE` function that another transaction had replaced.

**Cause.** The check passed over the cursor's own transaction, and went by the plan's list of functions. That list lacks any call that planning has replaced by its value, and all that such a call calls.

**Fix.** `execute/later_definitions.cc` asks whether the query as written calls any user's function. If so, the first error stands once the search path has changed, the transaction has defined anything, or another has defined a function.
Planning the fallback at `DECLARE` would avoid that error, but would plan every such cursor twice, and wasn't built.

**Cost.** Such a cursor also keeps a false error after a definition that has nothing to do with it.

**Test.** `tests/cluster/test_fallback.py`: `test_a_cursor_takes_up_no_change_of_its_own_transaction` and the next.
