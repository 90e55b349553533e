# Waits for an exchange, or for memory, had no bound of their own

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** Of 300 statements that were forced into exchanges at once, 184 had no answer in 100 s. Only `statement_timeout` ended such a wait, with no word of the cause, and a session can turn that off.

**Cause.** Both queues had a patience of 24 hours. A request that was crowded out of memory was tried again for ever.

**Fix.** After five minutes, a wait for an exchange fails with 53000, and a request's waits for memory with 53200. Each message names what was waited for.

**What is no bug.** The queue itself: [most of its time is the work](../shares.md#hundreds-at-once), and another user's statement goes ahead.

Ten clients on 12 nodes of 256 MiB, at a load average of over 100, had five statements in about 210 reach their timeout of 100 s, in each of two runs. Those that were printed were joins, and ended within a second of it.
On 36 nodes of 128 MiB with a merge tree, 179 wide and small tops all ended without an error, beside nine loads of a million facts, 13 compactions and `optimize`. So [leads 12 to 14](../leads.md) did not show at that size.
Ten of ten `optimize` commands ended in the first run on 12 nodes. The one that passed 240 s on 24 nodes under faults was not explained.

**Cost.** A statement that would have had its turn after five minutes now fails.

**Test.** `LargeStatements.AWaitForMemoryThatNeverComesBackEnds`. No test waits five minutes for an exchange; `Admission`'s own tests cover its patience.
