# A cohort stopped following a retyped table

**Found by** a model reading the code while it tested the explorer.

**How it showed.** A cohort was shared from a table with integer ids, which was then made again with text ids and another name. Once any table with the integer entity was created, a withdrawal from the text table left the cohort's rows.

**Cause.** Whether a table [took the place of another](retyped-table-leaves-its-past.md) is worked out anew each time, from there being no table of the old type.

**Tried, and undone.** `create` first named those successors among the cohort's tables. But an author's name stands for a later table with any entity, and a successor's must not. Nothing stores who chose a name.

| Guess at that | What a model testing it found |
|---|---|
| None | A withdrawal from a table of samples, under the successor's name, deleted a donor from the cohort |
| A name is the author's if it ever had the cohort's entity | The same loss, with one more step |
| Only the first name is the author's | A withdrawal from the second table missed the cohort |
| A name is the author's if its first table had the cohort's type of id | Both, by tables from before the share, or that never had facts. A later record of a dropped table can replace an earlier one |

Each lost rows that the plain rule keeps. Overlooking later tables instead would give the text table the cohorts of those tables too, since a share has no time, and so erase another study's rows.

**Fix.** Each column of ids stores the ids of the entities whose withdrawals reach it, apart from the names that its author chose. The commit of every `create`, `drop` and restore adds to that set, and nothing takes from it. A withdrawal compares ids only.

| An entity's id | Verdict |
|---|---|
| Random, with a register in the state | Tables whose entities have one name and type are the same people by definition, in any cluster. A restore would have to match two registers by name after all |
| A hash of the name, and of whether it is text | Chosen. It is the same in a backup and in every cluster, and old tables need no migration |

A cohort of 0.4.1 gets its set from the old rule, once. So one that had already lost its table by then must be shared again.

**Test.** `test_a_cohort_follows_a_retyped_table_after_its_old_type_returns`, in tests/cluster/test_removals_told.py. The test after it guards against the third guess.
