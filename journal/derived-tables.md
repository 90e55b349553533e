# How does a table that an analyst makes from facts get onto the nodes?

On 0.4.1, `CREATE TABLE AS` put 7 million rows in one gateway's PostgreSQL, where a summary took 24 s against 0.34 s from the facts. [The design](analysts-tables.md) has that problem.
What is [built](../docs/internals/derived-tables.md) stores the table on the nodes, with its provenance and rights. **Its rows still pass through the gateway once,** when they are saved. Only the chosen options were built, and the others were reasoned about.

## Measured

Three local nodes held 2 million uniform facts of 100,000 people. The statement saved `min(visit_date)` and `sum(cost)` by participant and compound, which is 1.7 million rows. A temporary table, not analyzed, stood for 0.4.1's.
The two took turns three times, with the result cache off. The machine was overloaded, so the figures are CPU seconds, of the backend, the coordinator and the nodes together.

| | Derived | Temporary |
|---|---|---|
| Saving | 3.5 to 3.8 | 2.0 to 2.1 |
| People and mean cost by compound | 0.03 to 0.06 | 5.2 to 5.4 |
| A join with the facts, on participant and compound | 0.21 to 0.28 | 1.1 to 1.2 |
| Bytes of one copy | 9.5 MB | 89 MB |

The same summary of the facts took 0.01 to 0.02, so the aim of answering as fast as they do is **missed** there. They have mini-cubes, and derived tables have none. Over half of a save is the backend's, which makes a tuple of each row.
Appending one row took 0.20 to 0.29 s of wall time. Ten times the rows was not tried.

## What changed from the design

| The design | Built | Why |
|---|---|---|
| Each save is an epoch, and caches go by each table's last epoch | The epoch stays, and a derived table has a stamp | An epoch empties more than the result cache: policies' lists, supplied cohorts and the explorer's figures. It also stops an earlier epoch from being named as a release. Answers that depend on the order of rows were keyed by the *version*, so any commit lost them. They now go by their parcels |
| Ids are handed out by the state | They are random, in a range of their own | Files name their table before it commits, so that would take a second commit. The range also lets nodes confine a gateway's writes |
| Rows are counted where they are computed | They are spooled on the gateway | That also lets a statement outlast its builders, and meet its quota before anything is sent |
| A slice for each 250,000 rows | For each 65,536 | A coarser slice is borrowed whole for each of the facts' slices |
| The kind follows from the statement, never from the rows | A value that doesn't fit makes the table an ordinary one | A `numeric` with no declared scale is the type of every `sum` and `avg`. Refusing them all would leave out most tables, and failing would break scripts |
| `DELETE` is a mark, `UPDATE` rewrites slices, and an index builds nothing | Each turns the table into an ordinary one | One mechanism keeps nearly every statement working, in PostgreSQL's own code. It is the wrong answer for a large table |
| Each column records the columns that it depends on | The table does | A reader needs them all, which is stricter |
| Several ids in a row set the table aside at a withdrawal | Such a table is an ordinary one | A mark finds rows only by their entity |
| A user with a limit on small counts reads under masking | Is refused | A row may stand for one participant's facts or for none, and masking assumes facts |

**A foreign table, or a table with an access method of ours?** The second would let PostgreSQL parse `MERGE` and `TABLESAMPLE`, keep an empty index, and leave names and grants to the mirror of saved objects.
But the planner and executor would have to be told in several places that an ordinary table is foreign, and any path that was missed would read an empty heap. A foreign table fails loudly. It is worth another look if indexes are to stay on the nodes.

**One commit for both kinds** is no nicety. A table that turns ordinary is dropped as one kind and saved as the other, so with two commits a refusal of the second would have lost it.

## What went wrong

- `DefineRelation` ignores a column's options, which the parser turns into an `ALTER`. A column with no key reads as NULL, so the writer's own gateway showed a table of NULLs. The test of exact values had read only the other gateway.
- A saved view on another gateway has the same text before and after its table turns ordinary, or is dropped and made again. So it was not made again, and kept reading the dropped table. The mirror now outdates a table's dependents.
- Linking the loader's library for its `LabelBook` brought 18 libraries of Arrow and AWS into the gateway. That one source is now compiled into both, and should move to `cluster`.

## Not built

In the order in which they matter. Those that change a stored format are marked.

| Next | Notes |
|---|---|
| **Nodes feed their own rows** | Where the plan is one scan whose readers are all `Stored`, send its cuboid with the build's plan, and have each holder stage its slices' answers. `RowSpool::Build` is the seam. A copied level can share its source's numbers, if the table starts with that dictionary's files |
| **Many tables** (format) | Each is in the state itself, which every commit writes, and every backend is sent every table's schema at each version. Hence the limits of 500 tables and 65,536 slices. They belong in their schema's section |
| **A withdrawal's marks by entity** (format) | Each table gets its own copy of the ids, and its own rounds of the purge |
| Dictionaries on demand | A gateway builds every table's image before it serves a version. A table with millions of new labels therefore delays all statements once |
| `UPDATE`, `DELETE` and indexes on the nodes | The first two can be a truncation and an append of a rewritten query |
| Other types (format) | Labels of their text. `avg`, `varchar` and `real` are the common ones |
| An `INSERT ... SELECT` into an empty ordinary table, and materialized views | They are ordinary |
| Text ids, and a hidden id for rows that lack one | The first are ordinary. The second stay after a withdrawal, as do the rows of a table whose sources were made again with text ids |
| One tracer of ids, and one mirror | `postgres/derived/lineage.cc` and `postgres/saved/id_columns.cc` follow the same trees, and the writer waits for other gateways twice |
| A removed user's tables | A gateway that is set up afterwards doesn't show them, so the administrator must drop them through an older one |
| A renamed level in a policy | The policy then differs from the recorded one, and the table is refused until it is made again |
| A restore's repeat of a dropped column, and any run at scale | A dropped column of facts stays in the tables that were made from it |

## The finer rules of 0.5.0

A table's id is drawn at random from 2^30 up, since its files name it before it commits. Nodes let a gateway write only shards with such ids.

A table that has as many slices as its family has the same homes, and joins in place. A smaller one has homes of its own, and is borrowed. The controller splits it as it grows.

### Transactions

The coordinator keeps a transaction's writes as a stack of *steps*. Each request names the last step that stands, so a rollback to a savepoint needs no message.
A step's files are synced on three nodes, under a change that lasts until the transaction ends. To read them, a backend pins a version together with a step. It gets a view of its own, whose answers are never cached.

A write to a table that exists takes that table's lock for appending, since it numbers labels. Drops, renames and withdrawals take none, and the commit checks or follows them.
Whoever was withdrawn since a step's rows were checked is marked in the commit itself.

The epoch stays the same. Instead a table has a *stamp* that changes with its rows, and that is part of the keys of cached answers and supplied cohorts.

### Gateways

The writer's own transaction changes its gateway's catalogs. `gateway/postgres/derived_tables.cc` brings the others into step, and the writer waits up to two seconds for them.
That mirror waits for no reader, and leaves alone the tables of a local transaction that is between its two commits. If PostgreSQL's commit is lost, the mirror makes up for it.

Each foreign table has the stamp of the definition that it shows. A statement that finds another in the cluster waits for the mirror, and fails with 40001 if the table has been renamed meanwhile. So a lagging gateway never goes by an old name or grant.

`postgres/derived/ordinary.cc` turns a derived table into an ordinary one by giving the same OID a heap. The commit drops it from the state, unless its stamp shows that rows have come or gone since they were copied.
