# An id with a stray comma or quotes withdrew nobody

**Found by** a model testing removals.

**How it showed.** `A1,`, `'A1'`, `a1` and `A1` with a no-break space exited 0 with a note, and A1's facts stayed.

**Cause.** Only plain spaces were weighed. Anything else was an id with no facts yet.

**Fix.** An unknown id is refused if a stored one differs only in case or in such characters at its ends. That holds even if an earlier use of the list has barred it, which the first fix missed, unless only its case differs. Taking it for the stored one could erase another person.

**Cost.** Such an id can no longer be barred before it has facts.

**Test.** `test_an_id_that_was_pasted_badly_is_refused` in tests/cluster/test_removals_told.py.
