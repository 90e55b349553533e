# A stalled `user confirm` confirmed a later recovery's rights

**Found by** a model reading the code while it tested the order of commands.

**How it showed.** `user confirm` was held up before it reached the cluster. A `recover --accept-loss` then shut the analysts out, and the command let them in again, with rights that nobody had reviewed.

**Cause.** It yielded to a later `restore`, but `recover` left no note of its arrival.

**Fix.** A recovery that may lose versions leaves one first, and the older command is refused.

**Cost.** `recover` asks the catalog once more. If that is down, or loses its data, there is no note.

**Test.** `test_a_stalled_confirmation_confirms_no_later_recovery` in tests/cluster/test_rights_of_another_history.py.
