# One statement took the explorer to 3 GB

**Found by** a model testing access.

**How it showed.** 1,000 rows of 1 MB were held three times over before the limit of 64 MiB refused them. A sign-in of 4 MB of brackets took 230 MB.

**Cause.** The limit was checked once for each 1,000 rows, and a request's values weren't counted.

**Fix.** It is checked for each row, and against the socket's count of received bytes while libpq gathers them. Taking rows singly would still have let one row of 1 GB in. A request may have 10,000 values.

**Cost.** A system call for each read.

**Test.** `test_what_is_too_large_is_refused_before_it_is_held`, in tests/explorer/test_server.py.
