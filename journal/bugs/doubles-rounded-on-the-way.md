# Some sums and variances of doubles were rounded on the way

**Found by** a model reading the journal and the manual.

**How it showed.** 1e16, 1 and -1e16 over a `UNION ALL` summed to 0, where the exact sum is 1. One participant's `var_samp` differed
in its last digit.

**Cause.** There were three. Where PostgreSQL finishes an aggregate, each group's sum reached it as one double. Steps kept a
participant's comoments in doubles. Streamed rows and windows across participants met PostgreSQL's own aggregates, which round at every row.

**Fix.** A group's sum reaches PostgreSQL unrounded, as a `bytea`. Steps use `ExactSum`. In a statement that reads facts, every aggregate of
doubles that the nodes have is replaced by an exact one of the extension's, which shares their last step. An array of doubles would have needed no new
type, but can't hold a group's sum that overflows where the total doesn't.

**Cost.** Those aggregates take more CPU and memory: a state is about 200 bytes, and more for a variance. That was not measured. The extension is at
version 3, to which a gateway updates it when it starts.

**Test.** tests/cluster/test_exact_doubles.py, and `test_a_sum_of_doubles_is_rounded_once` in test_finished_by_postgres.py.
