# One withdrawal of very many ids needs free space

**Found by** a model testing the operator's tools

**How it showed.** With no free space, `withdraw` of 100,000 text ids at once exits 1. Nothing is lost.

**Cause.** The ids must be stored before any fact can go, and the least reserve has room for about 20,000.

**Fix.** The least reserve is 2 MiB, which holds 100,000 ids and their marks. No reserve is enough for every list, so that is a stated limit. Withdrawing in parts would not help ids that have no facts, since they free nothing.

**Still open.** Each table's marks repeat the ids in the state. A model testing purges withdrew 90,000 ids with facts in four tables. The fourth failed, and so did each later `withdraw` and `drop` on those full disks. No fix has been tried. tests/cluster/test_spent_reserve.py is expected to fail.

**Cost.** 1.75 MiB more of each disk.

**Test.** `test_no_free_space_is_needed[long_withdrawal]` in tests/cluster/test_long_lists_of_withdrawn.py.
