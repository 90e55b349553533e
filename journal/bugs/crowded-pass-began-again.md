# An exchange in passes began again whenever one was crowded out

**Found by** a model that repeated the tests on a busy machine.

**How it showed.** `test_a_partition_may_be_far_larger_than_the_planner_expects` took 250 s once, at a load of 180. Four more runs of its statement were stopped unfinished, after 100 s to 4 minutes. CI gives a test 20 minutes.

**Cause.** On nodes of 256 MiB, about one pass in three lost its memory to the statement's own stages and messages, however narrow it was. The gateway took that for a pass that is too large, and halved all that were left, which doubles their cost.
At the most passes, the next such failure threw away the finished ones, and the statement began again. So it ended only after a lucky streak. A wrong guess: that the test's DuckDB was slow.

**Fix.** Once a pass has fitted, one that is crowded out is tried 8 times at the same size, with growing pauses. The statement then took 29 to 104 s in five runs, at loads of 140 to 300.

**Cost.** A later pass that really is too large may be tried 7 more times, with 1.4 s of pauses, before it is halved.

**Left.** The first pass is still halved at each failure, so chance decides between 4 and 16 passes of each stage.

**Test.** `test_a_pass_that_is_crowded_out_is_neither_halved_nor_begun_again` in tests/cluster/test_repartitioning.py.
