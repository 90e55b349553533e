# A statement that waits for its gateway reads a withdrawn participant's shared rows

**Found by** a model trying to break the fixes of rights.

**How it showed.** After a pause, one statement gave ten people in a shared cohort and nine in the facts. The next was right.

**Cause.** It waits for the new rights after PostgreSQL has taken its snapshot, which doesn't see the deletion.

**Fix.** A statement that reads a shared table pins its version, which gives the serial of the rights just after the last erasure. The serial that
PostgreSQL's snapshot sees must be no lower. If it is, a `READ COMMITTED` statement waits and takes a new snapshot. In a `STABLE` function or
a `REPEATABLE READ` transaction, which may have read already, it fails with 40001. That also mends a transaction that began before a
withdrawal and first read after it, the administrator's reads, and `COPY`. The first fix refused in volatile functions too, which a model testing it met at nearly every withdrawal.

A report that a `STABLE` function sees later shares than its statement did not repeat, before or after this fix, in twelve forms. They are kept as a
test, since taking a new snapshot inside a function would do just that.

**Cost.** A round of the witnesses for each such statement, the administrator's too, and the 40001.

**Test.** tests/cluster/test_lagging_shares.py.
