# Ids inside other text withdrew nobody

**Found by** a model testing the readers.

**How it showed.** For a text entity, `withdraw` exited 0 with a note, and the facts stayed, given `["A1","A2"]`, `="A1"`, `A1/A2`, a file of JSON lines or RTF, or an id with U+200E or a no-break space inside.

**Cause.** An unknown id is taken for somebody who has no facts yet. The [check for joined ids](joined-ids-withdrew-nobody.md) knew only a list of seven separators.

**Fix.** No list. Ids are folded by Unicode's NFKC_Casefold, which drops invisible characters, and cut into words of letters and digits. An unknown id is refused if it then equals a stored one, as `705` does `00705`, or is one with other punctuation. The first draft lacked that last rule, and let `A 1` through where some id had a space.
It is also refused if no stored id is punctuated as it is, and some of its words in a row spell a stored id. `--label` says that it is meant as written.

A model testing the fix got `705.0` past it for `00705`, and `A1 A2` where one stored id had a space. Zeros are now dropped from parts too, and an id whose words are all stored ids is always refused. `--label` also failed on a padded line.

| Also considered | Why not |
|---|---|
| Withdraw the id that is found inside | It may be another person's, and a withdrawal can't be undone |
| Refuse every unknown id | Lists name people who have no facts yet, and the manual offers that |
| Search for stored ids anywhere in it | `A11` holds `A1` |

**Cost.** A command with an unknown id reads the dictionaries once more, or twice if that is oddly punctuated. Barring `A1-2` ahead of its facts needs `--label` if `A1` has facts and no stored id has a hyphen.
Text that hides only people without facts is still barred as one id, with the note. Text that an earlier release has already barred gets only a warning, since it can't be told from a purged id, whose repeat must succeed.

**Tests.** `test_no_wrapping_hides_an_id_that_has_facts` and `test_ids_that_hide_nobody_are_barred_ahead_of_their_facts`, in tests/cluster/test_misread_removals.py.

**Since replaced.** [Any unknown id now fails the command](../unknown-ids.md), and those guesses are gone. `test_no_joined_or_wrapped_id_passes_for_withdrawn` has their inputs.
