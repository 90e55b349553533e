# A key that wasn't found replaced the facts that have NULL

**Found by** a model testing removals.

**How it showed.** With `--replace-by drug`, a row whose integer `drug` was `#N/A` or `?` removed that participant's facts with no drug. Only a note said how it was read.

**Cause.** Every mark is NULL among numbers and dates, and in a key NULL equals NULL. But a failed look-up or a question mark says that the value is unknown, which is no reason to remove a fact.

**Fix.** In a key, spreadsheets' errors and the marks that people type need `--null`. An empty field, `NA`, `NULL` and the like stay NULL, since programs write those for it.
Another lead was that the key's columns might exchange names while the load waits. That takes three `alter`s, which can't queue behind each other, and a load that they pass is refused for having lost its turn.

**Cost.** A correction whose keys have such marks for NULL, as SAS's `.`, needs that option.

**Test.** `test_a_key_that_was_not_found_replaces_no_fact_that_has_null` and the one after it, in `tests/cluster/test_misread_removals.py`.
