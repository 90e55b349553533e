# A statement moved to a newer layout halfway

**Found by** a model testing clients.

**How it showed.** After nodes were silent for 3 s, 12,507 of 20,000 logarithms were left.

**Cause.** `FollowRepairs` moved one request to the newest layout of its epoch, where ties fall otherwise than in the statement's other
requests.

**Fix.** It only ever looks for the pinned version's files on further holders.

**Cost.** If every holder of an old layout's slice is lost, the statement waits for the controller's copy or fails with 08006, though a
newer layout is whole.

**Test.** `test_a_statement_keeps_its_layout_when_nodes_are_silent` in `tests/cluster/test_one_layout.py`.
