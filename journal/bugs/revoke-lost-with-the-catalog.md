# A `revoke` succeeded and was lost, if the catalog went back while it ran

**Found by** a model testing rights.

**How it showed.** The catalog's members came back from older disks while `revoke` waited for a slow gateway. It exited 0, and the analyst went on reading.

**Cause.** Rights had a commit protocol of their own. An edit went into the catalog under a bare serial, and whatever the catalog held later was copied to the nodes. Nobody checked that the copy had this edit.

**Fix.** That protocol is gone. Rights are part of the state, and `EditAccess` is an ordinary `Change`, acknowledged once it is published. Gateways read only the published state.

A state of 0.3.0 is marked as unsettled, since the catalog may have later edits. The first commit that touches the rights takes those records, in pages, and they are then deleted from the catalog.

**Cost.** A change of rights needs three nodes, as a load does. In 0.3.0 it held with two, after a warning. Each one is a commit, which writes the whole state, and analysts' statements wait until their gateway shows it. Gateways may now store files on nodes, since they commit what analysts share. The first start after the upgrade needs the catalog and three nodes before a new gateway admits analysts.

**Test.** `test_rights_commit.py`: `test_a_revoke_holds_if_the_catalog_goes_back_while_it_runs`, and `test_rights_that_only_the_catalog_had_come_through_the_upgrade`.
