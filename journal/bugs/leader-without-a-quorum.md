# A leader that reached three nodes, but too few witnesses, kept its office

**Found by** a model testing the core.

**How it showed.** The leader was cut off from two of six nodes, and a third was killed. Nothing was repaired, though the other
controllers reached five.

**Cause.** It resigned only below three nodes, but a commit needs a write quorum of the witnesses.

**Fix.** It resigns without that quorum, among the outgoing witnesses too.

**Cost.** While no controller has one, they take turns.

**Test.** tests/cluster/test_leader_without_quorum.py.
