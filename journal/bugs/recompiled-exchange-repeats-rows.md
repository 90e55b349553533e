# An extract over an exchange repeated some rows and lost others

**Found by** a model testing the planner, by forcing a suspected recompile in mid-stream. By reading, 0.4.0 has it too.

**How it showed.** `CREATE TABLE AS` with `lag()` by two keys other than the participant, and an `extract(epoch ...)` of one infinite time, stored 317,142 rows of 300,000. Only 248,572 were different.

**Cause.** A piece that overflows is compiled again with other options, and goes on at the same slice and row. Those options may encode an exchange's key otherwise, or leave it out, so that rows hash to other slices.
The sessions of a parallel `export` could disagree in the same way.

**Fix.** A request with steps computes all its results once before the first piece, so its options are settled by then. An exchange that still needs others fails.

**Wrong guesses.** An overflow in a filter never comes late, since the count before the first piece meets it. `rank()` runs across participants with no exchange. With small slices, the first sample meets every value.
Six forms without an exchange were recompiled in mid-stream, and were right.

**Cost.** One more pass, for an extract in pieces that has steps and computed results.

**Test.** `tests/cluster/test_recompiled_pieces.py`.
