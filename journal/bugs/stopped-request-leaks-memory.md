# A request that was stopped while it was copied leaked for good

**Found by** a model testing answers.

**How it showed.** Idle nodes held 131 of 256 MiB, and statements that had fitted never finished.

**Cause.** `operator new` threw inside protobuf's copy constructors, which lose every part that they have already copied.

**Fix.** [`operator new` never throws](cancel-crashes-nodes.md). A request is checked against the account before and after it is parsed.

**Test.** `test_a_request_that_is_stopped_while_it_is_copied_leaves_no_memory_behind` in `tests/cluster/test_cancels.py`.
