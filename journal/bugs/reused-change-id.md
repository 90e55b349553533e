# A catalog that went back gave a change's id again, and one part's rows got another's labels

**Found by** a model following the earlier models' leads. A later test of the operator's tools found that ids also went back when a site's etcd was replaced by a copy of its keys, so that `purged` was true with the files still there.

**How it showed.** Part 1 of a load was run again after the catalog had restarted from older disks, and got its old id. It accepted a slow part's report from the first attempt, and
three million facts were stored under the wrong drug.

**Cause.** An id was the root's base plus a revision, and the base rose only if a root had been lost.

**Fix.** The first version of each Raft term raises the base, and no change begins before such a version is published. The writer commits an empty one if the controller hasn't. A staging record keeps its
own base, so loads outlive an election. The term includes etcd's cluster id, and a root that was written only once to a catalog counts as of another term.

**Cost.** A change begins with one more read of the catalog and a round to the witnesses. A field in the staging record.

**Test.** `ChangeTest.NoIdIsGivenTwiceHoweverOftenTheCatalogGoesBack`, `IdsGoOnRisingInACatalogThatTheRootWasCopiedTo`, and `tests/model/old_catalog.pml`.
