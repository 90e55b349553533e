# One node that couldn't call the others failed every statement in shares

**Found by** a model checking recorded histories.

**How it showed.** 08006 after 12 s, every time, while the cluster was healthy.

**Cause.** The first merger to be stuck ended the try, and each try gave it the same shares.

**Fix.** A stuck merger's shares go to the next. Its word on who is silent is ignored. A third stuck merger ends the try, since then it is
the facts that are out of reach.

**What failed on the way.** With only that, a top-N of seven exchanges took 28 s, since each waited for the same merger. It is now asked last
for a minute.

**Cost.** Once a minute, an exchange waits some seconds for the stuck merger.

**Test.** `test_shares_go_round_a_node_that_can_call_no_other` in `tests/cluster/test_sick_peers.py`.
