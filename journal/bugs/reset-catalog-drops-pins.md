# After `reset-catalog`, clean-up deletes an open transaction's files

**Found by** a model testing the core.

**How it showed.** A transaction failed for good with 08006, in one of four quick resets, and in two of two with pauses that fixed the order. No committed fact was lost.

**Cause.** A round of clean-up read the root, slept, and read the pins from whichever catalog was then there. A new one had none yet, and the wait for gateways had ended long before. `node drain` and `node remove` were alike.

**Fix.** Both read the root again after the pins, and begin again unless it is the same catalog, in the same term.

**Cost.** One more read of the catalog for each round. An election puts off a clean-up or a drain, by 20 s if a gateway is down.

**Test.** tests/cluster/test_pins_through_a_reset.py. The drain's case has none.
