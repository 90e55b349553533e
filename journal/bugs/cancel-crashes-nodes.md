# Stopping a statement killed nodes

**Found by** two models, testing answers and clients.

**How it showed.** A time-out, a `LIMIT` or a lost hedge killed up to four of five nodes with SIGSEGV, if a step had a large list or
look-up.

**Cause.** `operator new` threw when its work was stopped. Abseil had already marked the slot of the value under construction as full, so
unwinding destroyed garbage.

**Fix.** `operator new` only counts and waits. Checkpoints throw, and so does the allocator of `WorkVector`, which the engine's arrays of
rows, groups and values now use. They were unwound before, so the bound on them is as it was. An allocation that the account would have
refused goes ahead, one thread at a time, and the next checkpoint stops its work. The one table whose value is built in place, and can
throw, is now a standard one.

**Cost.** A process may pass three quarters of its account by what one thread's libraries allocate between two checkpoints. A load copies
each piece's ids once more.

**Test.** `tests/cluster/test_cancels.py`, where `SHELLCUBE_STOPS` makes the run longer, and
`ALibraryIsNeverUnwoundAndTheNextCheckpointStopsItsWork`.
