# After the first nodes had been replaced, `reset-catalog` stopped every load for good

**Found by** a model following the earlier models' leads.

**How it showed.** Loads failed with "the cluster has no first version yet", while `status` was healthy.

**Cause.** The controller looked for the root only on the nodes of the `cluster.toml` that it had read at its start.

**Fix.** It uses the witnesses that it knows of. One that has restarted with such a file as well knows of none: it then founds nothing, and its log asks for the current file.

**Cost.** None.

**Test.** `test_nodes_that_the_configuration_lacks_are_still_heard`.
