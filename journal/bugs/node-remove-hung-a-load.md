# Removing three nodes hung a load, which kept its table's lock

**Found by** a model testing nights under faults.

**How it showed.** A load was under way while three neighbours were removed. It said "no node has the new file" for its whole time-out, in a
healthy cluster.

**Cause.** The check before a commit took a file with no confirmed holder for one whose holders were only silent, and waited. It did so too for
drained nodes that had been switched off, and for holders that answered that they had lost the file.

**Fix.** It waits only while some holder is in service and silent. Otherwise the change ends with 40001, and a load builds again.

**Cost.** None. A restore or an analyst's transaction that meets this fails at once, and must be run again.

**Test.** `test_a_load_builds_again_once_its_holders_are_switched_off` in `tests/cluster/test_drain_beside_changes.py`, and
`LeaversTest.NobodyWaits*`.
