# A gateway ignored a revocation whose serial had been given out before

**Found by** a model testing rights.

**How it showed.** A share got a serial, a gateway was paused, and the catalog was lost. The next `revoke` got the same serial. The gateway resumed, and let the analyst read until some later change.

**Cause.** The gateway read the catalog's records again only if the serial differed, and a serial had no lineage.

**Fix.** Gateways show the published state's rights, [the only ones now](revoke-lost-with-the-catalog.md). A serial is at least the version that made it, and versions are never used again.

**Test.** `test_rights_commit.py`: `test_shares_and_a_later_revoke_hold_after_the_catalog_is_lost`.
