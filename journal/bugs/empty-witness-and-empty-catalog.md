# An emptied witness and an emptied catalog waited for each other

**Found by** a model testing the operator's tools, in random upgrades.

**How it showed.** A cluster of three nodes never served again after one disk was emptied and the catalog reset, if its last root was not marked as published.

**Cause.** The empty node heard version 0 from a controller, took the cluster for new, and never asked its peers. The controller could put the root back only with that node's vote.

**Fix.** Such a node asks its peers too, at every eighth attempt.

**Cost.** A few more connections while a new cluster starts.

**Test.** `test_an_emptied_witness_and_an_emptied_catalog_do_not_wait_for_each_other`.
