# A condition on a label and its row of a code map took all of a gateway's memory

**Found by** a model testing statements.

**How it showed.** A window over a join to 6,000 codes, with a test of both `v.code` and `m.category`, failed with 53200.

**Cause.** Steps took the test for a pattern, and tried each of the map's rows on every label, though an equality already paired them.

**Fix.** Equalities are found first. Beside one, and past a million pairs, the test is evaluated only for the pairs that occur.

**Cost.** One more request.

**Test.** `test_a_condition_may_read_both_a_label_and_its_row_of_a_long_map` in `tests/cluster/test_edges_of_sql.py`.
