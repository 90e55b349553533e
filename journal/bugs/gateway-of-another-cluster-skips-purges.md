# A gateway's folder from another cluster skipped purges

**Found by** a model testing the operator's tools.

**How it showed.** After a restore into a new cluster, `purged` was true while the gateway's files held a withdrawn id.

**Cause.** Its record of the last purge had only a version, and the old cluster's was higher.

**Fix.** The record names its epoch's lineage, and counts only if the cluster's history has that. A cluster's id would not tell a copy from the original, and refusing the folder would cost analysts their own tables.

**Cost.** A gateway repeats its last purge once after the upgrade, and after a recovery. That also wipes what the bug left.

**Test.** tests/cluster/test_gateway_of_another_cluster.py.
