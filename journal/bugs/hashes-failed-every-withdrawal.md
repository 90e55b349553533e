# A column of UUIDs failed every withdrawal

**Found by** the model that built the labels, which left it as a known cost. No release had labels.

**How it showed.** An analyst's function or trigger filled a column with UUIDs, bytes or long codes. Every withdrawal of anybody then failed, and `status` never said *purged*, until the column was labelled.

**Cause.** A doubted value that looked like a hash was taken for the leaver's, since a salted hash can't be searched for.

**Fix.** The guess is gone. A withdrawal fails only for its own ids. Where the tracer sees ids go into a hash, that is stored as `hidden ids` or `from ids`, as before.
Nor does it look among a hash's digits: with only the guess removed, the test's random UUID often had a 5 or a 10 between two letters.
One case stays, which a test of the upgrade showed: a `uuid` column that is named as a text entity has lost the ids' spelling, so no search can clear it.

**Cost.** If a function reads ids by itself and hashes them, `withdraw` only lists the column, as it did if the function recoded them in any other way.

**Test.** `test_a_functions_hashes_hold_up_no_withdrawal` in tests/cluster/test_id_labels.py.
