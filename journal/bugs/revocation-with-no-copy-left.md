# `recover` undid a revocation of which no copy is left

**Found by** a model mending [the case in which a gateway has one](recover-silent-on-rights.md).

**How it showed.** A `revoke` was committed. Then the three nodes that had it, the catalog and the gateway all lost their disks. After `recover --accept-loss` the analyst read again.
The same holds for as long as every gateway that saw it is down, or has yet to commit it, while another serves.

**Cause.** A change of rights is stored in the state, the catalog's spare copy and the gateways' copies. With all of those gone, the
members that are left were never sent it, so their disks are as they would be had nobody revoked anything.

**Fix.** No recovery can tell those two histories apart, so analysts read nothing in either until `user confirm`. See [the design](../whole-rights.md#after-a-recovery).

**Cost.** One more command after a recovery that may have lost versions.

**Test.** `tests/cluster/test_rights_of_another_history.py`: `test_a_revocation_outlives_its_every_copy`.
