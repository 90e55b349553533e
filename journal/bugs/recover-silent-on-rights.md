# `recover` did not say that it could undo revocations

**Found by** a model following other testers' leads.

**How it showed.** With the catalog's data lost as well as three witnesses', a `revoke` was undone. The list of what may be lost had only loads,
withdrawals, retractions and drops, so nobody would have repeated it.

**Cause.** The plan took the catalog's spare copy of the rights for granted.

**Fix.** It reads that copy, and says before `--accept-loss` whether it is gone or can't be seen. The revocation itself can't be saved:
every record of it is among what the operator gives up.

**Cost.** One read of the catalog.

**Test.** `tests/cluster/test_recovered_schemas.py`: `test_recover_says_that_revocations_are_lost_with_the_catalog`
