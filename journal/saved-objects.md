# How do analysts' views, functions and small tables reach every gateway?

[The design](analysts-tables.md) chose to run each transaction in its own gateway's PostgreSQL, and to commit its effects in the cluster just before PostgreSQL does. That is [built](../docs/internals/saved-objects.md). This entry has where it differs from the design, and why.
Only the chosen options were built. The others were reasoned about.

## What changed from the design

| The design | Built | Why |
|---|---|---|
| Triggers with transition tables collect rows | The commit scans each written table for its own `xmin` and `xmax` | An owner can see, disable and drop triggers, and they miss rewrites and materialized views. The same scan of the catalogs finds every change of a definition, whatever statement made it. The price is a scan of the table at each commit |
| Rows are runs, with the whole row as a label | Parts of text in a shard of the schema's, as shared tables have | Nodes never query these rows. Runs would have cost a build and a dictionary at each commit. The price is that a withdrawal rewrites parts in its own commit, and doesn't only mark them |
| A lock in the catalog for each object | No lock. Each object has a random stamp, and a commit from an out-of-date copy gets 40001 | No leases, and no deadlock between gateways. Sessions of one gateway never conflict, so nothing that worked before can. Random stamps also need no order across restores and recoveries |
| Gateways fill a table on first use, and readers wait for the objects that they name | Every gateway copies everything at once, and the *writer* waits for them | PostgreSQL has no hook before names are resolved, so a reader can't wait for a table that isn't there yet. Asking before every statement would have cost all `SELECT`s a round trip |
| Copies are unlogged, and emptied at a withdrawal | They are ordinary tables, which the purge wipes as it does shared ones | A table can't be made unlogged behind its owner's back without breaking foreign keys and materialized views |
| A kind that can't be written down is refused | It stays on its gateway, with a warning | It worked in 0.4.1 |
| Each index and constraint is an object | They are part of their table | One stamp then catches a unique index on one gateway against duplicates on another. The price is that other gateways refill a table when it gains an index |
| Typed-in rows keep `share`'s rule of `ids`, which refuses any doubtful column | Columns are found by name, by tracing the statement, or by a label | That rule refuses every code list with a whole number in it. So ids that are copied in under another name are out of reach until somebody labels them |

**Waiting for the other gateways** can't be done in the commit's callback, which still holds the transaction's locks. Two gateways would each wait for the other's copier, which waits for those locks. So it is done just before `ReadyForQuery` is sent.

**Fact tables' columns change under stored text.** Shared views record their sources and parse against subqueries, which works only for views. Here the gateway makes an earlier foreign table with the recorded columns, first on the search path. That serves functions, policies and materialized views too.

## What a commit costs

The design aimed at 20 ms. **That has not been shown.** These are medians from one run, with five nodes and two gateways on 32 cores whose load average was 230, so a quiet machine must still be measured.

| Statement | Saved | Temporary |
|---|---|---|
| `INSERT` of one row, 60 times | 152 ms (107 to 279) | 0.5 ms |
| The same, with the other gateway down | 125 ms (85 to 585) | |
| `CREATE VIEW`, 20 times | 203 ms | |
| `CREATE TABLE` with a key, 20 times | 218 ms | |
| `CREATE TABLE AS` of a million rows of 40 bytes, twice | 10.0 s | 3.0 s |
| `INSERT` of one row into that, 10 times | 534 ms | |
| `UPDATE` of one row in it, 5 times | 664 ms | |
| `SELECT count(*)` of the small table, 200 times | 0.8 ms | |

So most of a small commit is probably the cluster's own protocol, which takes a lease and registers a change each time. Keeping both between commits is the next thing to try. In a large table the two scans for `xmin` and `xmax` take longer than that.

## What went wrong

- An `IMMUTABLE` function that is folded to a constant leaves no trace in its plan, so a lagging gateway gave its old value. The planner's hook now lists the query's functions.
- At the upgrade, the gateway that lost the race to save its table went on to copy the winner's view, which found the loser's table of that name. Renaming that table then changed the view for everyone: a wrong answer, which the first test of rivals caught. A gateway now tries again before it copies, and a copy that was made on a rival is made again.
- The records of copies are an ordinary table, so two `SERIALIZABLE` transactions in different schemas conflicted on it, after both had committed in the cluster. It is now read without predicate locks.
- A second model, which hadn't written the code, found seven kinds of fault within minutes. These are mended: a view that only one gateway had stopped its schema there for good; an aggregate's `ORDER BY`, and a statement that was rolled back, labelled columns that had no ids; only a `UNION`'s first branch was traced; a value computed from *another* row's id passed as the row's own; checks and keys were made too early or too late; a partition's rows didn't save its parent's counter. [Another entry](local-objects.md) has what only one gateway has.
- `restore` returned before gateways had filled analysts' schemas, which a test saw once on a busy machine. It now waits.

## Not built

| Next | Notes |
|---|---|
| `share` as a copy into [the group's schema](team-schemas.md#share-as-a-copy-into-the-groups-schema) | Shared rows, their fills and `shared_views` could then go |
| A reader's own grants and policies applied to another's plain table | Nothing records which fact columns it came from, so that needs a new stored field. Its owner's `GRANT` decides, as before |
| Ids in views' texts | Such a view stays on its gateway. `SavedDefinition` should have `TypedIds`, as `Shared` has |
| Withdrawals on full disks, and of gigabytes | They read and rewrite parts inside their commit. Marks, and a purge afterwards, would mend both |
| Appends from two gateways to one table | They conflict, though they commute if the table has no keys |
| Committing several sessions together | A gateway commits one transaction at a time. Each also adds four bytes to `State.commands` for good |
| A run at scale | Every commit writes the whole state, which is a megabyte at 400 nodes |

## The finer rules of 0.5.0

The state has one `SavedSchema` and one shard for each schema, so repair, clean-up and backups treat it as any other. The shard has a *section*, which lists the objects, and the parts of rows that take over 16 KiB. A commit writes the state and the sections that it changes.

An object is a *unit*: a table with its indexes, constraints and triggers, or a view, sequence, function, type or collation. Its key is its kind, its name and the token of its schema's user or group. It and its columns also have ids, which outlast renames.

| Aspect | Stored as | A gateway takes up a change by |
|---|---|---|
| Definition | PostgreSQL's own text, and the columns that fact tables had then | dropping the unit and its dependents, and making them again |
| Settings | grants, comments and labels | clearing and repeating them |
| Rows | parts of text, each of which adds or removes rows | applying the parts that it lacks, or all of them in a new *generation* |

Neighbouring small parts are joined. After 16 parts of removals, or once half the rows have gone, removals are cancelled against additions, which begins a generation.

If a fact table's columns have changed since a definition was written, the gateway makes an earlier foreign table with the recorded columns, and the text finds that instead.

### Local objects

Something that only this gateway has may depend on a copy that must be made again. `postgres/saved/replacing.cc` then drops nothing at first. It moves the copy aside as a *former*, gives it its successor's names for a moment, and has PostgreSQL write the local object's text.
That is made with the rest, and gets its rows. If it can't be, it is left on the former, which is emptied and refuses readers.
