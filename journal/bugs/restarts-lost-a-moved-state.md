# After full disks, a rolling restart took an open transaction's facts

**Found by** a model testing the fix of [piled-up states](states-pile-up-on-full-disks.md), which caused it.

**How it showed.** A transaction was open while withdrawals ran on full disks. Room was freed, and the nodes and then the controllers were restarted one by one. The transaction then failed with an unreachable slice. No answer was wrong.

**Cause.** Its pinned state had moved into the nodes' memory, and nothing wrote it back. The next leader found it gone, ignored the pin, and deleted its runs.

**Fix.** A node stores again each moved state that an order to clean keeps. If there is no room, the order is repeated.

**Cost.** Pinned states take from the reserve, until a commit needs the room again.

**Still open.** The pin is lost if all three holders restart while the state is in memory alone, and the leader changes or has not read it. Another model showed that with withdrawals between the steps of a quick rolling restart.
The move stays, since failed withdrawals were worse. Moving pinned states last, and writing them back at a stop, were not tried. `restarts_keep_an_open_transactions_state` is expected to fail.

**Test.** `an_open_transaction_keeps_its_facts` in tests/cluster/test_piled_up_states.py waits for the state to be on each disk again.
