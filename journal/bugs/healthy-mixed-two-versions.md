# `status` said healthy while a transaction's runs had one copy

**Found by** `test_healthy_covers_the_files_of_an_open_transaction`, once, on a starved machine.

**How it showed.** Two nodes were emptied during a purge, and `status` said healthy two seconds later. A third was emptied, and an open transaction failed with 08006. The current epoch lost nothing.

**Cause.** A fresh report listed the files that only pinned versions need, and left that list where clean-up keeps its own. Clean-up's is of a version four seconds old, and could replace it before the report read it back.
The report also took the latest state a second time. Either way, files that a commit had just replaced were counted in neither.

**Fix.** A fresh report has one state, its own list, and the result of its own audit.

**Cost.** None.

**Test.** `test_status_misses_no_pinned_run_that_a_purge_has_just_replaced` in `tests/cluster/test_pins_kept.py`. It failed four times out of four before the fix.
