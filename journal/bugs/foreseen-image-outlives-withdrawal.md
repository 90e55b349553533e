# An interrupted load's dictionary image outlived a withdrawal

**Found by** three models, testing histories, the core and operators.

**How it showed.** `purged` was true while two files on each gateway had the participant's id and labels.

**Cause.** A gateway builds the image that a load announces, and kept it for 15 minutes with the one before it. No pin covered them.

**Fix.** They go before the gateway lets go of the version that the purge waits for. An announcement is ignored unless it only adds to the
present dictionary, so a late one brings nothing back.

**Test.** `test_the_labels_that_an_interrupted_load_announced_go_with_a_withdrawal` in `tests/cluster/test_gateway_files.py`.
