# `status` was healthy although the members' certificates had 29 days left

**Found by** a model testing the operator's tools

**How it showed.** After `renew` on the master copy alone, the warning went away.

**Cause.** It read only the certificate in its own copy of the folder.

**Fix.** It also asks the metrics of each node, gateway and controller how long its host's certificate lasts.

**Cost.** One more request to each of those members.

**Test.** `tests/cluster/test_status_observes.py`
