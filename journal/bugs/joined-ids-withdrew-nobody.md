# Ids that were joined withdrew nobody

**Found by** a model following the leads of the readers.

**How it showed.** For a text entity, `withdraw A1,B2` exited 0 with a note, and both kept their facts. Integers were already refused.

**Cause.** The [check for a badly pasted id](pasted-id-withdrew-nobody.md) looked only at its ends.

**Fix.** An unknown id is cut at commas, semicolons, bars and white space, and refused if a piece has facts. It passes if the tables' own ids have those separators, or if it has been withdrawn before, since a repeat must succeed after the purge.

**Cost.** Seven more searches in each stored id, for each withdrawal.

**Test.** `test_ids_that_are_joined_withdraw_nobody`, in `tests/cluster/test_misread_removals.py`.

**Since replaced.** [Any unknown id now fails the command](../unknown-ids.md), and those guesses are gone. `test_no_joined_or_wrapped_id_passes_for_withdrawn` has their inputs.
