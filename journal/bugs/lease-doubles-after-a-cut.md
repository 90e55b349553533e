# A killed loader kept its table locked for up to 640 seconds

**Found by** a model checking histories.

**How it showed.** After three plain cuts from the catalog, a killed loader held up a withdrawal for 20 to 33 s, and not 10.

**Cause.** A lease doubled after any outage that outlasted it, and never shrank. The doubling was meant for a partition in which etcd commits but can't renew.

**Fix.** It doubles only if renewals fail twice running while reads of the catalog work, which is that partition. Any other change puts it back to 10 s.

**Open.** A loader that is killed *during* such a partition still holds its lock for the doubled time. Without the doubling, no load longer than 10 s could finish there.

**Cost.** One read of the catalog after each failed renewal.

**Test.** `ChangeTest.AnOutageOfTheWholeCatalogLengthensNoLease`.
