# One node that answered but couldn't build made every load fail

**Found by** a model testing the core

**How it showed.** A node that couldn't open its key failed each load at once, while `status` was healthy.

**Cause.** The builder's own error code reached the load, which retries only passing errors.

**Fix.** A builder's denial, I/O error or damaged data counts as passing, so the load tries again with second builders. A member that can't open its key reports no days left of its certificate, so `status` names it.

**Cost.** A fault of that kind on every builder is reported only after the retries.

**Test.** `tests/cluster/test_sick_builder.py`
