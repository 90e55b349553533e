# A condition that matched nothing yet did not wait for the load ahead of it

**Found by** a model checking clients' records.

**How it showed.** `retract --where` said that no fact matched. The running load then committed 400,000 that did.

**Cause.** It first reads under no lock, and returned from there if it found nothing.

**Fix.** It then takes its turn, and looks again.

**Cost.** A second scan, and the wait.

**Test.** `test_a_condition_that_matches_nothing_yet_waits_for_an_earlier_load` in tests/cluster/test_removals_told.py.
