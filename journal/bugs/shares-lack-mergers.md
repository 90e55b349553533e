# Shares had no merger after one node died, or on an empty table

**Found by** two models, testing histories and answers.

**How it showed.** 08006 after 11 s, with every fact on live nodes.

**Cause.** Only parcels' first holders could merge. A table of one parcel had one, and an empty table none.

**Fix.** The other holders follow them. A table with no facts is never merged in shares.

**Test.** Two in `tests/cluster/test_sick_peers.py`.
