# `status` blamed a client for a purge that none held up

**Found by** a model testing the operator's tools.

**How it showed.** While a write hung, it said that a transaction or a command still read an old epoch, though no client ran one.

**Cause.** Pins don't say whose they are, and the controller's own changes have them too.

**Fix.** It names a change that has been open since the wait began, if there is one.

**Cost.** None.

**Test.** `test_status_names_the_change_that_holds_up_a_purge`, in `tests/cluster/test_waits_for_upkeep.py`. Its change is a load.
