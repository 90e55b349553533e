# When may `withdraw` exit 0?

Only if nobody that it was given can be left. Three things broke that in 0.4.1.

## A mistyped id

An id with no facts was barred ahead of them, with a note for text and in silence for integers. 397 lines guessed which unknown ids hid a stored one, and testers kept finding another wrapping.

| Option | Verdict |
|---|---|
| More guesses | No guess catches a wrong digit |
| Refuse the whole list | One typing error would delay everybody else's withdrawal |
| Bar the unknown id, and fail | The repeat would find it on the list, and succeed. Scripts repeat failed commands. It also bars a stranger |
| Withdraw the known, leave the unknown unlisted, and fail | Chosen. An id is known if a table has it or lists it, so a repeat gives the same verdict, even after a kill and a purge |

The search runs under the first table's lock, since a load that came earlier may bring the id. It reads other tables only for ids that the first lacks. If a later table gains an id meanwhile, the earlier ones get a second turn.
Nodes used to count the rows of integer ids without saying whose they were, so there is a new survey. It ignores marks, since a release may keep those rows.

A wrong guess: that fact tables and releases were enough. Somebody whose batch was retracted can still be in a shared cohort, so those are searched last.

An id that `--allow-unknown` had barred was on the lists, and so passed for known from then on. Each list now has a column of the keys that no table had had, which goes with them to a dropped table's record, a later table and a restore.
One set for the whole cluster would have been simpler, but it would ride in every state, and backups already carry the lists. Such an id is known once any other table lists it after having its facts.

Releases up to 0.4.1 stored no such thing. Taking all their ids for unknown would make every site with a cumulative file pass `--allow-unknown` for good, which ends the check. So those pass.

## Another entity

`infer` chose between `USUBJID` and `SUBJID` by their order, so one study's tables got two entities. It now breaks the tie by name, and notes the other. But no rule of `infer` helps a file that has only one of them, or whose ids read as another type. So `withdraw` looks too.

| Option | Verdict |
|---|---|
| Remove rows by any column with the entity's name | Withdrawing a doctor would delete the patients' visits |
| Name the table in a note | The exit status would still say that they are gone |
| Fail while such rows exist, unless `--except` names the table | Chosen |

If the other table lacks the column, only the people's own rows link them to it, and the withdrawal deletes that link. So this check comes first. It follows only columns that are named for a person, or every look-up of clinics would stop it.

Both searches also read each release that keeps rows which the table has lost. Counting every stored row would have been shorter, but it refuses for rows that only await the purge.

## Ids typed into a shared view

| Option | Verdict |
|---|---|
| Refuse such views at `share` | It breaks what works, and misses those that are already shared or in backups |
| Take back any view whose text has the number | Participant 2026 would take every view of that year |
| Put NULL in the id's place | `NOT IN` would then give no rows |
| Edit the text where that is exact, and otherwise take the view back | Built, in 600 lines, and taken out again |
| Have PostgreSQL say at `share` which constants meet an entity's column, and record them with the view | Chosen |

The withdrawal's commit has no PostgreSQL to ask, so the editor read the text itself, and followed aliases, joins and unions to find the columns of ids. That was one more guess. A model that hadn't written it got silent wrong answers from eleven views within ten minutes:

- PostgreSQL makes an alias unique only among its parents, so two sibling subqueries shared one. `site = 2` became `site <> site` when participant 2 left.
- A look-up of sites with a column named `id` lost a row.
- A level that was anywhere equated with the entity lost its constants, though its rows stayed.
- A view that read through another view was edited for a withdrawal from another table.

It also missed six plain ways to write an id.

The parse tree has no aliases to confuse, and it gives each array's place in the text. The commit only compares recorded ids with the lists of the withdrawn, and waits until the person has left every table that the constant meets.
It cuts an id from a list only where no row can then tell: `= ANY` or `<> ALL`, on the entity's own column. Anything else takes the view back, which is never a wrong answer. Three cases look like lists and aren't:

- An empty one gives false for a NULL from an outer join, where any other gives NULL.
- Under a cast, `'007'` and `'7'` may be two people with one value.
- The parser keeps one copy of an expression that is repeated in `GROUP BY`, so the other's place is unknown.

PostgreSQL reads a view as it is now, so a transaction from before the withdrawal would have counted the person whom a `NOT IN` no longer names. It fails with 40001 instead.

A view that was shared before this has no record, since the commit has no PostgreSQL to ask. Nor is the author's own view changed.

## A backup that can't be told

`withdraw` warns, and exits 0. Failing would fit the rule above, since a repeat is safe. But a folder that was deleted looks like one that isn't mounted, so each pruned folder would fail every withdrawal until `backup --forget`. The tests delete theirs too. It was not changed.

## Tests

tests/cluster/test_whole_withdrawals.py and test_typed_ids.py. `test_no_joined_or_wrapped_id_passes_for_withdrawn` has the inputs of the old guesses.

Of 17 earlier cases on this subject, two now stop at a refusal. retries/05 withdraws an id that has no facts, so it needs `--allow-unknown`. rights/26 has 7 in one table and `007` in another study's, so it needs `--except`.
`test_a_padded_list_that_was_used_before_still_withdraws` and `test_a_withdrawal_spares_the_cohorts_of_an_entity_of_another_type` test the same. Any other case that bars an id ahead of its facts will need the option too.

## What a second trial found

A view that was taken back kept its text while an analyst's view read it, and ids beside `min`, `max` or `array_agg` weren't found. Both are mended.
Nor were they found in `array_position(ARRAY[7, 5], id)`, `id IN (7.0, 5)`, `lower(id) IN (...)`, or lists in JSON or split by a pattern. Now any test or search that meets ids counts, and so does each word of a text that a function takes apart.
Following ids through every function was rejected: `substr(md5(id::text), 1, 1) = '2'` would go with participant 2.
A transaction that held a view as it was taken back kept its text there after *purged*. The purge now waits for it, and names the process.
Nothing can know that a `VALUES` view with a column of another name, or a typed-in hash, has ids. These are open:

- Shared views on one that is taken back, or unshared, go unannounced, and `status` calls the gateway out of step.
- Withdrawing id 0 needlessly takes back `coalesce(id, 0)`, and withdrawing id 2 a look-up `(VALUES (1, 'North'), (2, 'South')) s (id, name)`.
