# One withdrawal of very many ids needs free space

**Found by** a model testing the operator's tools

**How it showed.** With no free space, `withdraw` of 100,000 text ids at once exits 1. Nothing is lost.

**Cause.** The ids must be stored before any fact can go, and the least reserve has room for about 20,000.

**Open.** No reserve is enough for every list. Withdrawing in parts would not help ids that have no facts, since they free nothing.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`: `test_no_free_space_is_needed[long_withdrawal]`, expected to fail.
