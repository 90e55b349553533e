# One withdrawal of very many ids needs free space

**Found by** a model testing the operator's tools

**How it showed.** With no free space, `withdraw` of 100,000 text ids at once exits 1. Nothing is lost.

**Cause.** The ids must be stored before any fact can go, and the least reserve has room for about 20,000.

**Fix.** The least reserve is 2 MiB, which holds 100,000 ids and their marks. No reserve is enough for every list, so that is a stated limit. Withdrawing in parts would not help ids that have no facts, since they free nothing.

**Several tables.** Each table's marks repeat the ids in the state. A model testing purges withdrew 90,000 ids with facts in four tables. The fourth failed, and so did each later `withdraw` and `drop` on those full disks. A node now reads the latest state that it holds, and reserves room for 100,000 ids of each table, in its list and in two states.
Sizing that by the files on the disk failed: six tables with the same facts share their files, and so looked like one.

**Another program.** The first commit on a full disk deleted the whole reserve, so a growing log could take it all. A write now cuts off only what it needs. A program that takes each byte the instant that it is freed can still drain it.

**Cost.** 1.75 MiB more of each disk, and up to 32 MiB on nodes that hold the state. Those decode it in the background when it has changed.

**Test.** `test_no_free_space_is_needed[long_withdrawal]` in tests/cluster/test_long_lists_of_withdrawn.py, and tests/cluster/test_spent_reserve.py.
