# A paused gateway stalled other gateways' joins to saved cohorts

**Found by** a model checking recorded histories.

**How it showed.** A join of 0.1 s took 59.

**Cause.** A node fetched rows from all gateways on one queue, whose threads all waited for the paused one.

**Fix.** Each gateway has its own queue, and no scan waits for a fetch from another gateway.

**Test.** `test_a_paused_gateway_holds_up_no_other_gateways_cohort` in `tests/cluster/test_sick_peers.py`.
