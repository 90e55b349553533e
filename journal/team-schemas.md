# Who owns what a team's members make?

dbt replaces a model by renaming and dropping it, which only its owner may do. So in a colleague's schema that was merely granted to a group, the second member's run failed. Its tables also stayed in PostgreSQL, since only the schema with the analyst's name held derived ones.

| Question | Chosen | Not chosen |
|---|---|---|
| The owner | The group's role, from the commit on. One place then covers every kind of statement, `SET SCHEMA` and `REASSIGN OWNED` too | Letting members `SET ROLE`, which dbt's profile would have to ask for, and which hides who acted |
| The group's first schema | Members write there beside what is shared. `shellcube keeper` still owns the schema, so they can't drop that | Only further schemas. It would have kept the rule that nothing in the first runs a colleague's code, but `cardio.t` is what people type |
| Views' rights | The reader's, unless the statement says otherwise. A group lends facts only to its members | Plain ownership. A member under a policy could then have published the group's wider rights to anybody, and kept them after leaving |
| Removing a group | Refused until its schemas are empty | Keeping them, as a removed user's are. Nobody could reach them |

A shared view is made from its text, so it could have come to read a member's object that took a former share's name. Gateways now refuse that. The cluster refuses a share and a member's table of one name, whichever commits second.

conda-forge lacks dbt's PostgreSQL adapter. The test sends the forms of statement that it uses for tables, views, incremental models, seeds and materialized views, written from memory of its macros. **dbt itself has not been run.** Its `merge` strategy fails on a derived table, and `delete+insert` turns one into an ordinary table.

## The recorded history

`python -m history run --saved-tables N` has two members replace, append to and read derived and ordinary tables through three gateways, beside loads and withdrawals. Both runs were on one busy machine, with six nodes.

| Seed | Seconds | Faults | Saves committed | Of unknown outcome | Reads checked | Violations |
|---|---|---|---|---|---|---|
| 1 | 150 | 30 | 551 | 4 | 1,508 | 0 |
| 2 | 240 | 61 | 1,238 | 7 | 3,766 | 0 |

Of the reads, 14 and 35 got 40001 from an ordinary table that was being changed, and 13 and 20 got 42P01 from a derived one that was being replaced.

## `share` as a copy into the group's schema

It was not built. A shared table is a `SavedObject` in all but three things: it takes effect outside its transaction, only its author can replace it, and its dependents outlast `unshare`. None needs a stored field, since a definition has an owner.
But over forty files of tests hold today's behaviour, and the shares of every earlier release would have to be moved. Meanwhile `CREATE TABLE cardio.t AS` has no limit but the quota.
