# `query cancel` and `status` missed a gateway

**Found by** a model listing what the journal leaves open.

**How it showed.** With a `cluster.toml` from before a gateway was added, `query cancel --user ann` said that she was running nothing, while her transaction went on there. `status` said healthy without having looked.

**Cause.** These commands took the gateways from the operator's file. Only changes of rights and the purge took them from the state.

**Fix.** `query list` and `query cancel` add those that have enrolled. If the state can't be read they still reach the others, and say so, since an overloaded cluster is when they are needed. `status` is unhealthy while the file lacks one, and names it: the state hasn't the ports that its checks use.

**Cost.** One read of the state for each of the two commands, which takes some seconds to fail when the nodes are down.

**Test.** `test_status_and_cancel_reach_a_gateway_that_the_operators_file_lacks`, in `tests/cluster/test_purge_progress.py`.
