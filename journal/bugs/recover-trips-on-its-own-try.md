# `recover` gave up at the state of its own first try

**Found by** CI, where `test_recover_takes_no_state_that_was_never_committed` failed. It then failed 5 of 30 runs at once.

**How it showed.** `recover` said that the cluster had committed meanwhile, and to run it again. Nothing was lost.

**Cause.** A new leader committed an empty version during the first try, which had stored its state by then. The second plan took that state for the latest, and so seemed to differ from the plan that the operator had accepted.
The first guess was that the controller had stored a state. It had none that it could read.

**Fix.** The command knows its own tries' versions, and goes on from the accepted state. It compares the last epoch that any root has, so a real commit still stops it.

**Cost.** None.

**Test.** `test_recover_goes_on_past_the_state_of_its_own_first_try`, in `tests/cluster/test_nodes_from_a_snapshot.py`.
