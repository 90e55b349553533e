# A share or unshare that had returned was undone if the catalog was lost

**Found by** a model testing rights.

**How it showed.** The catalog was reset a second after both calls. The new table was gone, and the one that had been taken back was readable again.

**Cause.** They were written only to the catalog. The controller copied them to the nodes three seconds later, if one ran.

**Fix.** The gateway [commits them to the state](revoke-lost-with-the-catalog.md) before the call returns.

**Cost.** Sharing needs three nodes.

**Test.** `test_rights_commit.py`: `test_shares_and_a_later_revoke_hold_after_the_catalog_is_lost`.
