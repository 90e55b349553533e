# A busy backend outlived its postmaster, and kept the gateway from starting

**Found by** a model reading the code against PostgreSQL's.

**How it showed.** After the postmaster was killed, each start failed with `pre-existing shared memory block`, and the gateway gave up.

**Cause.** A backend notices the postmaster's death only when it waits.

**Fix.** Backends and parallel workers ask the kernel for SIGTERM when their parent dies. That also works when the gateway has died with the postmaster.

**Test.** `test_a_busy_backend_ends_with_its_postmaster` in `tests/cluster/test_gateway_postgres.py`.
