# `recover` undid revocations that a gateway had seen

**Found by** a model following other models' leads.

**How it showed.** With the catalog's data lost as well as three witnesses', a `revoke`, a `user remove` or a policy was undone, and the analyst read again.

**Cause.** Only the catalog's spare copy was asked. A gateway that had shown the change then took the older rights for newer ones.

**Fix.** Each gateway keeps a copy too. A recovery records the range of serials that it may have lost, and a hash of each right that it went on with.
A gateway whose copy is in that range commits the difference before it serves an analyst, but only what takes rights away, since the cluster may have had other edits by then.

**What failed on the way.** The first change only made `recover` say so.

**Cost.** A synced file on each gateway for each change of rights, and 8 bytes in the state for each right at each recovery.
[One case](revocation-with-no-copy-left.md) is left.

**Since.** That fix has given way to [rights that are taken whole](../whole-rights.md).

**Test.** `tests/cluster/test_rights_of_another_history.py`: `test_a_revocation_outlives_its_every_copy`.
