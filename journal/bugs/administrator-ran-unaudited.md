# The administrator's statements ran unaudited on a full log disk

**Found by** a model reading the manual.

**How it showed.** With no room for the record, the administrator still read facts.

**Cause.** Superusers were exempt, so that the gateway could be mended.

**Fix.** Only the gateway's own connection is exempt. Revocations, purges and `query cancel` go through it. The administrator has no daily allowance, so is stopped only when a write fails.

**Cost.** A full log disk stops the administrator's SQL on that gateway too. Making room needs none.

**Test.** tests/cluster/test_log_disk.py.
