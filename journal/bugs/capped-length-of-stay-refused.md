# A capped length of stay is refused past 2 million times

**Found by** a model testing the connectors.

**How it showed.** `least(discharged - admitted, interval '14 days')` failed with 54000. So did lists of intervals or dates, and some constant zones.

**Cause.** The compiler joins a difference of times only to another, or to NULL. Anything else is tabulated for each different value.

**Open.** No fix has been tried. Constant intervals, lists and those zones each need their form on the nodes.

**Test.** `test_a_capped_length_of_stay_runs_on_the_nodes`, in tests/cluster/test_open_bugs.py, expected to fail.
