# Two calls of `random()` gave the same number

**Found by** a model testing composed statements.

**How it showed.** A sample of participants by one call, split into two arms by another, put everyone in one arm. The statement also read the size of an `array_agg`.

**Cause.** The calls share a seed, to which each added the number of columns compiled so far. Reading an array adds a column with a high number below both calls, so both added the same.

**Fix.** Each adds its own column's number.

**Cost.** After `setseed`, some statements draw another sample than they did.

**Test.** `tests/cluster/test_random_draws.py`.
