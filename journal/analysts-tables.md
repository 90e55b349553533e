# Where does what an analyst saves live?

**This is the design as it was first written,** and its figures are estimates unless they say that they were measured. [Derived tables](derived-tables.md) and [saved objects](saved-objects.md) say what was built, where that differs, and what is left.

## The problem

`CREATE TABLE episodes AS SELECT ...` puts its rows in one gateway's PostgreSQL. On 10 million facts that was 7 million rows, which took 10 s to save and 24 s to summarize, where recomputing the summary took 0.34 s (measured on 0.4.1).
In production the table has a billion rows. It is missing or stale on other gateways, lost with its machine, in no backup and out of a withdrawal's reach.
[`shellcube.share`](sharing.md) copies up to 256 MiB to every gateway, and has its own files, its own deletion of the withdrawn and its own wiping: about 1,580 lines, and many of the bugs.

Two needs pull apart. A derived table is large, written once and scanned. A code list is small, and has keys, `UPDATE`, triggers, any type and transactions.

## The decision

**The cluster's state is the only authority, every row is in a run on the nodes, and a gateway's PostgreSQL is a cache.** So repair, backups, withdrawals and the purge need nothing new. Two kinds of table share that:

| | A *derived* table | A *plain* table |
|---|---|---|
| Made by | `CREATE TABLE AS`, `SELECT INTO` or a materialized view that reads facts or a derived table, or the first such `INSERT` into an empty table with no keys or triggers | anything else |
| In PostgreSQL it is | a foreign table, as facts are | an ordinary table, filled when that gateway first uses it |
| Its runs have | its columns | its columns of ids, and each whole row as one text label, with a count of +1 or -1 |
| It is written by | the nodes | the gateway, at commit |

The kind follows from the statement, and **not from the number of rows.** Otherwise a script would pass on a pilot's sample and fail at full size, which is what this is meant to end.

## Small and changing tables: the options

| Option | Verdict |
|---|---|
| One gateway is the primary, and PostgreSQL replicates it | No. It needs a second election, forwarding of writes, and a second backup and purge, since rows sit in its log. Logical replication doesn't carry DDL |
| Each analyst has a home gateway | No. It is lost with that machine, and a team's joins cross homes |
| Send each statement's text to every gateway | No. `random()`, `now()`, temporary tables and the epoch all differ. A new gateway would replay all history |
| A table access method over the nodes | No. Indexes, row locks and triggers would all need a distributed MVCC, and each of a loop's look-ups a round trip |
| Publish the whole table at each commit, as `share` does | It is simplest, but one row added to 100 MB sends 100 MB |
| **Run the transaction in the local PostgreSQL, and publish its rows' changes before it commits** | Chosen. Everything that works today still runs in PostgreSQL's own code |

Internal statement triggers with transition tables collect the rows that came and went. They are one batch of +1 and -1, so the table is a `GROUP BY` that the engine has, and compaction cancels pairs.
A gateway that is behind reads the batches that it lacks. `TRUNCATE` and an `ALTER` that rewrites publish the table anew. A sequence's value is part of its definition.

Definitions are stored as states, and not as a log: PostgreSQL's own text of each view, function, index, constraint, trigger and grant, with the ids of what it depends on. A gateway makes what has changed, and its dependents,
in order, as their owner in a restricted operation. A new gateway and a stale one take the same path. An object of a kind that can't be written down is refused when it is made, unless it is temporary.

### The commit

1. A transaction's first write to an object takes that object's lock in the catalog, for its gateway, and brings the local copy up to date. Sessions of one gateway share the lock, so they interleave as they do today. Others wait, as for a table lock, and a deadlock between gateways ends by a time-out with 40P01.
2. At `XACT_EVENT_PRE_COMMIT`, all that it changed, in both kinds of table, is **one** commit of the cluster.
3. The local commit records each object's new version beside its rows.

If the gateway dies between 2 and 3, it is merely stale, and catches up as any other does. A lost answer in 2 gives 40003, as for a load. Statements already wait for their gateway to show the latest rights, and now wait likewise for the objects that they name.

In `CommitTransaction`, that callback comes after deferred triggers, but **before** `PreCommit_CheckForSerializationFailure` and `PreCommit_Notify`, either of which can fail. So the extension must call the first itself before 2, and report any later error as 40003.
`PREPARE TRANSACTION` stays off.

**The price:** a commit of one row took 0.17 to 0.19 s by `load`, and 0.25 s by `share`, where a local `INSERT` took 1 ms (measured, five nodes on a busy machine, seven times each). A script of 10,000 `INSERT`s outside a transaction would take half an hour and not 10 s.
Some of that is a process's start. So the gateway must keep its lock and lease between statements, and commit waiting sessions together. This is the design's largest risk: **measure it first,** and aim at 20 ms.

### Withdrawals

A plain table's rows are marked and purged like facts, and the purge of a dictionary removes their text. A gateway empties each cached table that has ids, and fills it again on its next use. That replaces deleting rows, rewriting tables and rebuilding indexes in place.
Cached tables should be unlogged, so that no row is in PostgreSQL's log. A permanent table can't refer to an unlogged one (checked), so all must be, and so must the record of their versions, which a crash then empties with them. A materialized view can't be unlogged (checked), so it needs the log's present wiping, or to be a table underneath.

## Derived tables

**Writing.** The plan's last step feeds its rows to the builders of a load, in place of a reply. With the source's slices, each row's builder is the node that computed it. Receipts already make a repeated or abandoned feed harmless, so a lost node costs a scan of its slices.
It is background work under the node's budget, and takes only its own table's lock. A statement that the nodes can't finish streams through the gateway into the same builders, within today's limits.

| How many slices? | Verdict |
|---|---|
| Always the facts' | Every join is in place, but a cohort of 3,000 has 2,000 files. 30,000 tables would have 60 million |
| One | No scan is parallel |
| **One for each 250,000 rows, up to the facts' number** | Chosen. Rows are staged where they are computed, and counted before they are sent. A quota of bytes then bounds the files. A coarser slice is [borrowed](../docs/internals/joins.md#joint-slices) for a join, which must go through [the broadcast](large-requests.md), and be kept between statements |

**Text.** Nodes have only labels' numbers. A column that is copied starts with its source's dictionary, by naming the same files, and is purged down to what it uses in the background. A computed one gets the labels that the gateway tabulated. A type that the engine lacks is stored as a label of its text.

**What must keep working** on today's `CREATE TABLE AS`: `DELETE` is a mark. `UPDATE` writes the slices that it touches again. A plain `CREATE INDEX`, which PostgreSQL refuses on a foreign table (checked), is recorded and builds nothing.
A key, a trigger or a foreign key turns the table into a plain one, if it is within that kind's quota, and is otherwise refused with that reason.

**In a transaction,** its files are synced but not yet named by any version. Parcels are named by digest, so the writing session can scan them. That serves dbt's create, rename and drop.

### Who may read what

The planner knows where each column came from, so that is stored, and nothing is guessed from names or values.

| Stored | Used for |
|---|---|
| The author, statement and epoch | provenance |
| For each column, the fact columns that it depends on; for the table, those that chose its rows | A reader needs a grant on them today, the author too |
| The columns that are ids, with their entity's id | Withdrawals, and the reader's `--participants-in` policies. A value that is computed from one id, such as its hash, gets a hidden column with that id |
| That a column holds several ids, as `array_agg` does | No mark can reach those, so a withdrawal sets the table aside |
| The policies under which it was made | A policy on members can't be applied to derived rows. A reader who is under one that the author wasn't gets 42501 |

A user with a limit on small counts saves only masked results. Such a user reads another's derived table under the same masking as facts, and not at all if it has no ids to count.
A plain table that an `INSERT ... SELECT` fills from facts gains the same record. Rows that are typed in or copied keep today's rule of `ids`.

This breaks one thing on purpose: a shared table is today readable whatever the reader's policies.

## The state

Every commit writes the whole state, which was 1.08 MB for 8,192 slices ([measured](controller.md)). A hundred tables for each of 300 analysts would add about 25 MB, at several commits a second.

| Option | Verdict |
|---|---|
| Keys in etcd | No. It may be lost, and what was confirmed may not |
| A log of edits with checkpoints, as LevelDB has | It is the general answer, but it changes the witnesses' proof, recovery and every backup |
| **A section for each schema,** as a file that the state names by digest | Chosen. A commit writes the state and the sections that changed, and a reader keeps the rest. The commit's protocol is unchanged |

A withdrawal must not rewrite 30,000 entries. Its mark belongs to the entity, once, and the purge visits tables afterwards.

An epoch now empties every result cache. Each table will store the epoch of its last change, and the cache's key, a policy's list and a gateway's view of a table will go by that.

## Formats, and the order of work

| Step | Stored formats | Deletes |
|---|---|---|
| 1. Time a small commit from a gateway, and key caches by table | `Table.changed_epoch` | |
| 2. Sections, schemas with owners and quotas, and marks by entity | `State.sections`, `Schema`, `SavedObject`; `Table.origin_of_columns`; the state's and backup's versions | |
| 3. Derived tables | none more | |
| 4. Definitions on every gateway, and one URL again | none more | most of shared views' sources |
| 5. Plain tables. `share` becomes a copy into the group's schema | `Shared.rows` and `SHARD_KIND_SHARED` are migrated | shared rows, their fills and their wiping |
| 6. At the upgrade, each gateway publishes what it has. The second of two rivals that differ gets its gateway's name as a suffix, and `status` says so | | |

A gateway's certificate gains the right to stage and build, for tables in analysts' schemas only.
