# `recover` found nothing to recover in a state whose files were gone

**Found by** a model checking its record of clients' requests.

**How it showed.** Every node was put back from a snapshot while the controllers ran. Queries then failed for good, though an earlier epoch was whole.

**Cause.** The leader stored the lost version's state again from its memory, and `recover` asked only whether a state could be read.

**Fix.** If the nodes show that a file of that state has no copy, `recover` offers the latest stored state that has lost none. A silent holder shows nothing.

**Cost.** One listing of every node's files for each plan.

**Test.** tests/cluster/test_nodes_from_a_snapshot.py: `test_recover_passes_over_a_state_that_a_controller_stored_again`.
