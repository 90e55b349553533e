# An extract lost rows when its list of participants was cut

**Found by** a model testing cursors and extracts. No release had it.

**How it showed.** On nodes of 256 MiB, under a policy of 4 million scattered participants, an extract in small pieces lacked rows, with no error.

**Cause.** [Cutting the list](scattered-consent-refused.md) took every request's partial answers to merge. But a slice's later piece skips the rows of the earlier ones, and each cut skipped that many of its own.

**Fix.** Cuts give a piece of rows only if it skips none and is not full. Any other is scanned whole, in the one order that pieces rely on.

**Cost.** If that doesn't fit, the extract gets 53200, as it did before lists were cut.

**Test.** `test_an_extract_under_it_is_whole_or_refused` in tests/cluster/test_scattered_consent.py.
