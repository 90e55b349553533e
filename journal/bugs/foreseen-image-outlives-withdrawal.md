# Gateways' dictionary images outlived a withdrawal

**Found by** three models, testing histories, the core and operators.

**How it showed.** `purged` was true while two files on each gateway had the participant's id and labels.

**Cause.** A gateway builds the image that a load announces, and kept it for 15 minutes with the one before it. No pin covered them.

A gateway that was down kept its images too, and its pin just expired.

**Fix.** The purge waits until every gateway in the controller's `cluster.toml` answers, which it does only after emptying its folder.

Announced images go before the gateway lets go of the version that the purge waits for. An announcement is ignored unless it only adds to the
present dictionary, so a late one brings nothing back.

**Cost.** `purged` stays false while a gateway is down.

**Test.** `test_the_purge_waits_for_a_gateway_that_is_down`, and `test_the_labels_that_an_interrupted_load_announced_go_with_a_withdrawal` in `tests/cluster/test_gateway_files.py`.
