# A shared table says whose ids it holds

## The problem

0.3.1 guessed. Any column named as an entity held its ids, in any type, so a withdrawal searched JSON, arrays, ranges, bytes
and hundreds of spellings of a uuid. Each patch left a case on both sides. It [deleted other people's rows](bugs/other-number-taken-for-an-id.md),
and it [missed ids](bugs/withdrawal-misses-hidden-text-ids.md), such as `100234:01` and every `participant_id AS id`. Nothing said which study a
cohort was of, so [`--only` emptied the cohorts of the others](bugs/only-emptied-other-cohorts.md).

## The design

The record of a shared table lists its columns of ids, each with its entity and its fact tables. That is settled from names and
types alone, and [again if a later entity has a column's name](bugs/shared-ids-of-a-later-entity.md). A withdrawal compares whole values. `mentions`, `id_ranges`, the spellings of uuids and the controller's
standing search are gone. Only this design was built. The other options were reasoned about.

| Question | Option | Verdict |
|---|---|---|
| How it says | Always by an argument | The simplest rule, but it breaks both of the manual's examples, which were safe |
| | Trace the table back to its query | An `INSERT` or a `COPY` leaves no trace |
| | Compare its values with the known ids | A guess again: doses of 1 to 100 look like participants |
| | By the entity's name, or else by `ids` | Chosen. A refusal prints both arguments that would do |
| Columns beside a named one | Trust them all | Matched controls would outlive their withdrawal |
| | Refuse all that are unknown | Nearly every cohort with a score or a note would break |
| | Refuse those of the entity's exact type | Chosen, since a copy of the column has that type. `count(*)` beside a `bigint` id needs `ids`. A second id that was cast to another type passes |
| `--only`, for a column that is merely named | Refuse to share if two tables have the entity | Most clusters have two |
| | Delete once she has left them all | Chosen. A deleted row can't come back, and `withdraw` names the cohorts that keep her |
| What doesn't qualify at the upgrade | Delete it | It may be the only copy |
| | Show it empty | Joins would be wrong in silence |
| | Rename it, for its author alone | Chosen. Readers get an error, and it is then like the author's own copy. `purged` doesn't wait for it, so `status` calls it a problem |

Tables are recorded by name, as in policies, so a cohort follows a table that is restored or made again.

Of the reproductions, the one for an id before a colon reads the shared table after `create`, which now sets it aside.
`test_the_first_entity_sets_aside_what_may_hold_its_ids` keeps what it checked.
The one for ids as `char(8)` and `double precision` expects them to be shared, and they are now refused, as
`test_ids_of_another_type_or_badly_declared_are_refused` checks. Those for a reused serial and a full catalog need `ids => '{}'`.

## Three escapes

A column escaped if it was named as some level, or was a second id cast to another type. Refusing every undeclared column would close both, but break the manual's code list.
So values may now count against a column, and never for it: one that passed by its name or type is refused if any value is a whole number, or if it is text and some entity is.
The price is that an arm or an age beside the ids needs `ids`, and that such a table from 0.3.1 is set aside.

A cohort also escaped once its table was made again with another entity. A column now has its recorded entity and those of its tables as they are.
