# A killed loader kept its table locked for up to 640 seconds

**Found by** a model checking histories.

**How it showed.** After three plain cuts from the catalog, a killed loader held up a withdrawal for 20 to 33 s, and not 10.

**Cause.** A lease doubled after any outage that outlasted it, and never shrank. The doubling was meant for a partition in which etcd commits but can't renew.

**Fix.** It doubles only if renewals fail twice running while reads of the catalog work, which is that partition. Any other change puts it back to 10 s.

A loader that was killed *during* such a partition still held its lock for the doubled time. So a change with a doubled lease also keeps a
pulse: a key that it puts on one new lease of 10 s after another, which needs commits but no renewal. Any other change, or clean-up, revokes
the lease once that key is gone.

**Cost.** One read of the catalog after each failed renewal. In that partition, two writes every 2 s.

**Test.** `ChangeTest.AnOutageOfTheWholeCatalogLengthensNoLease` and `ChangeTest.ALongLeaseKeepsItsLockOnlyWhileItsProcessLives`.
