# `query cancel` waited for nodes that were down

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** Nothing was cancelled until the read of the state had failed.

**Cause.** [An earlier fix](cancel-misses-a-gateway.md) looked in the state for more gateways before it asked any.

**Fix.** The gateways in `cluster.toml` are asked first. For ids that are all theirs, the state isn't read.

**Cost.** None. With the nodes down, `--user` cancels at once but still returns late, as `query list` does. A shorter wait could miss a gateway of a busy cluster.

**Open.** That wait is five seconds, and the answer is right. The catalog's root needs no witness, but going by it would only move the wait to when the catalog is down.
`test_a_list_does_not_wait_for_nodes_that_are_down` is expected to fail.

**Test.** `test_a_cancel_does_not_wait_for_nodes_that_are_down` in tests/cluster/test_purge_progress.py.
