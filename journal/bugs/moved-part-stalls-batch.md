# A part that is run on another machine stalls its batch

**Found by** a model testing the core.

**How it showed.** Part 2 had broken links, and was started elsewhere before the first copy was stopped. Part 1 then waited for part 2 until its time-out, holding the table's lock.

**Cause.** Each time the broken copy tried again, it took back the part's report, which was by then the sound copy's.

**Fix.** Only a process's first try takes a report back.

**What failed.** Never taking one back, or only for other bytes, would let a batch commit a part that is being run again with corrected files or options.

**Cost.** None.

**Test.** tests/cluster/test_moved_part.py.
