# Joined ids that have spaces withdrew nobody

**Found by** a model testing the readers.

**How it showed.** `withdraw '943 476 5919,943 476 5870'` exited 0 with a note, and both kept their facts.

**Cause.** The [check for joined ids](joined-ids-withdrew-nobody.md) cut at every separator, so no piece was a whole id.

**Fix.** It cuts at each choice of the separators that the argument has.

**Cost.** Up to 127 cuts of an argument, if it has all seven separators.

**Test.** `test_joined_ids_may_have_separators_of_their_own`, in `tests/cluster/test_misread_removals.py`.

**Since replaced.** [Any unknown id now fails the command](../unknown-ids.md), and those guesses are gone. `test_no_joined_or_wrapped_id_passes_for_withdrawn` has their inputs.
