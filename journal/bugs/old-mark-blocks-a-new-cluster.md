# An earlier cluster's mark blocks a new cluster

**Found by** a model testing the fixes of recovery.

**How it showed.** All of a cluster's folder but the file `founded` was deleted. `up` wrote a new cluster there, which never served. A controller logged that the cluster had existed. No release had this bug.

**Cause.** The mark, which came with [another fix](founded-again-without-run.md), didn't name its cluster.

**Fix.** It holds the cluster's id. Another cluster's mark doesn't count, and is replaced once there is a root.

**Test.** `test_an_earlier_clusters_mark_stops_no_new_one`, in tests/cluster/test_founded_again.py.
