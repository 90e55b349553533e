# `recover` undoes a revocation of which no copy is left

**Found by** a model mending [the case in which a gateway has one](recover-silent-on-rights.md).

**How it showed.** A `revoke` was committed. Then the three nodes that had it, the catalog and the gateway all lost their disks. After `recover --accept-loss` the analyst read again.
The same holds for as long as every gateway that saw it is down, or has yet to commit it, while another serves.

**Cause.** A change of rights is stored in the state, the catalog's spare copy and the gateways' copies. With all of those gone, the
members that are left were never sent it, so their disks are as they would be had nobody revoked anything.

**Open.** No recovery can tell those two histories apart. One that withheld this grant would have to withhold every grant, and distrust
every password, in both. `recover` says what may be undone before it changes anything.

**Test.** `tests/cluster/test_rights_of_another_history.py`: `test_a_revocation_outlives_its_every_copy`, expected to fail.
