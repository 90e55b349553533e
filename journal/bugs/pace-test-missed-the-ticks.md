# A test of pacing fails on a busy machine

**Found by** a full run of the tests, under the address sanitizer.

**How it showed.** A paced thread's 60 ms of work took 299.6 ms, where the test wants over 300.

**Cause.** The test's work was a loop of system calls for the thread's CPU time. Beside one other busy process on its core, that loop took about 175 ms in 25 runs of 25, so it hardly rested. Those calls seem to get the thread switched out between the ticks at which Linux checks CPU timers.

**Fix.** The loop asks every 10 ms. Its share, its work and its limit are as before. Beside the same process it took 571 to 638 ms.

**What failed.** A second reader could not repeat the 175 ms, on a busier machine. It found that the new test still fails without rests, though it may work 70 ms for 60.

**Cost.** None.

**Test.** `PaceTest.APacedThreadRestsInTheMidstOfItsWork`.
