# A leading controller that reached no node kept its office

**Found by** a model testing the core

**How it showed.** Nothing was repaired or purged, although two other controllers reached everything.

**Cause.** Its lease depended only on the catalog.

**Fix.** A leader that reaches fewer than three nodes for 10 s resigns, and doesn't bid for 3 s.

**Cost.** While fewer than three nodes are up, the office changes hands every 10 s.

**Test.** `tests/cluster/test_leader_cut_off.py`
