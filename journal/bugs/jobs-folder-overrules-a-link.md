# A job's own folder overruled the partition that it linked to

**Found by** a model testing the fixes of the readers.

**How it showed.** A job in `jobs/day=2026-02-01` loaded `input`, a link to `lake/day=2026-01-31`. The facts got 1 February. 0.4.0 refused the command.

**Cause.** An earlier fix counts folders that the argument leaves out, and took the link's before the target's.

**Fix.** If the two differ, and the argument spells neither, the load is refused. One that it spells counts, as in 0.4.0.

**Cost.** None.

**Test.** `test_a_link_between_two_partitions_needs_its_whole_path`, in `tests/cluster/test_one_reading.py`.
