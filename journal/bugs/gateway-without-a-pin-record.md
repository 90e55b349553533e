# Clean-up deleted an open transaction's files while its gateway had no record yet

**Found by** a model testing the core.

**How it showed.** A gateway served its first transaction and was paused. After a withdrawal and 12 s, the transaction failed with 08006.

**Cause.** Clean-up waited for a gateway whose record was behind, but not for one that had none. That is so just after its start, and after
the catalog has lost the record.

**Fix.** A record names its gateway. While one has none, clean-up and `node remove` give it as long as a pin lasts, from the version's
publication. Making the gateway record before it serves would have made queries wait for the catalog.

**Cost.** While a gateway is down, clean-up after a commit takes 20 s and not 4, and each node's removal takes 20 s more.

**Test.** `test_clean_up_waits_for_a_gateway_that_has_yet_to_record_a_pin` in tests/cluster/test_pins_kept.py.
