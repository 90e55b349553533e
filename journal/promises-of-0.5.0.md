# What 0.5.0 promises beyond 0.4.1

Three models, testing the core, the clients and the operator's tools, each compared 0.4.1's promises with the manual at 332adb41, and tested by the result. These are their lists.
Ids such as L29 and O13 are those of the earlier list of 0.4.1's promises, which is not in this repository. Fixes since then have changed some of the promises, and [the manual](../docs/reference/promises.md) has today's.

## The core

Pages are under docs/. From the manual only.

### Derived tables (guide/derived-tables, internals/derived-tables, reference/corner-cases#analysts-schemas)

- C1 `CREATE TABLE AS` / `SELECT INTO` from facts stores the statement's rows on the nodes, three copies, on every gateway, in backups. Types or values that facts can't have make it ordinary instead.
- C2 It is read as a fact table is (so A1: PostgreSQL's values and types), and follows no later load or retraction.
- C3 `INSERT`, `COPY FROM`, `TRUNCATE`, `DROP`, `RENAME TO`, `GRANT`, `COMMENT` commit with their transaction; writers take turns (40P01 after a minute).
- C4 `UPDATE`, `DELETE`, `ON CONFLICT`, an index, a label, a 65th write first make it ordinary, with all its rows, on every gateway.
- C5 It shows nobody what the facts would hide today (grants, small counts, policies): 42501.
- C6 A withdrawal removes the participant's rows in the same commit as the facts, also if withdrawn while the table was being made.
- C7 Saving doesn't advance the epoch; a stamp keeps cached answers right. Only the writing transaction sees uncommitted files.

### Own schemas (guide/own-schema, internals/saved-objects)

- C8 Tables, views and functions in an analyst's or team's schema are on every gateway once the statement has returned, outlast any gateway, and are in backups. Exceptions: temporary, administrator's, rare kinds (with a warning), `hidden ids`, `regclass`.
- C9 "No kind of statement is missed." The cluster commits all or none. Two gateways changing one object: 40001. 08006 means nothing changed. 40003 means all or none.
- C10 A gateway gives no answer from an out-of-date object (it may lack a new one for a second); `shellcube.unmade` lists what it couldn't make.
- C11 Row locks and `SERIALIZABLE` hold within one gateway only. A holder on another gateway is ended after 5 s.
- C12 Withdrawals delete rows by labels and keep them out; `maybe ids` makes `withdraw` fail.

### SQL (reference/sql, internals/exchanges, CHANGELOG)

- C13 Joins, groups, windows, set operations on any keys and to any depth by exchanges; windows with few partitions split in ranges; bounded ranks cut off; joins on nearness; a participant's `WITH RECURSIVE`; most maths; tuples, joined texts and their md5/hashtext as keys; `first`, `last`. All with PostgreSQL's values, scales, NULLs and error codes.
- C14 If a node is lost in an exchange, another takes its place and earlier stages run again. A stage that doesn't fit goes in passes; one key over a quarter of a node's memory gets 53200.
- C15 A statement queues once; a long request leaves its gateway about once (CHANGELOG).

### Commands and background work (reference/promises, CHANGELOG)

- C16 Order: "later" is begun after the other ended or queued, or over a second after it began; no longer by hosts' clocks. After a lost catalog a running command is refused if any other has committed.
- C17 `recover` never chooses between rival states; an unheard-of commit that returns makes the cluster wait.
- C18 `withdraw` exits 0 only if each id was known and no table keeps its rows.
- C19 All background work on a machine has one budget: statements keep most of their CPU; loads and repair still finish.
- C20 A load in parts survives any two nodes without rereading; a lost rack's repair begins after 30 s; half-connected nodes only add seconds to a load.

## Clients and connectors

| id | promise | conditions | page |
|---|---|---|---|
| K1 | Tables, views and functions in an analyst's or team's schema are on every gateway once the statement has returned, outlast any gateway, and are in backups | Not temporary tables, operators, `regclass` columns, hidden ids or typed ids (with a warning); 8 GiB; rows of 40 MiB | own-schema; corner-cases#analysts-schemas |
| K2 | Each change commits whole or not at all: 40001 if two gateways change one object, 08006 and no change if unreachable for 20 s, 40003 if the answer is lost | A holder on another gateway is ended after 5 s | own-schema#commits |
| K3 | Row locks and `SERIALIZABLE` hold | Within one gateway only | own-schema#commits |
| K4 | A gateway gives no answer from an out-of-date object; `shellcube.unmade` lists what it couldn't make | May lack a new one for a second after being down | corner-cases#analysts-schemas |
| K5 | A group's members can write in its schema and in `GROUP_*` schemas (dbt); objects belong to the group, and its views use their readers' rights | Ordinary tables show all rows | own-schema#teams |
| K6 | A withdrawal deletes rows by labelled columns and keeps them out; it fails on `maybe ids`; a column is labelled as ids only if filled with ids and nothing else | Typed-in ids need a label | own-schema#withdrawals |
| K7 | `CREATE TABLE AS` of facts makes a derived table: three copies, on every gateway, in backups, read as facts are (so with PostgreSQL's values and types) | Listed forms give an ordinary table; no order; doesn't follow loads | derived-tables |
| K8 | `INSERT`, `COPY`, `TRUNCATE`, `DROP`, `RENAME`, `GRANT`, `COMMENT` of a derived table commit with their transaction; writers take turns; other changes first make it ordinary, with all its rows | `MERGE`, `TABLESAMPLE`, `ctid` refused; 40P01 after a minute | derived-tables#changing-one |
| K9 | A derived table shows nobody what the facts would hide today; a withdrawal removes its rows in the same commit | By the column copied from ids | derived-tables#rights-and-withdrawals |
| K10 | Summaries of summaries, windows on any keys, joins on nearness, `WITH RECURSIVE`, maths, tuples and joined texts as keys, `first` and `last` run on the nodes with PostgreSQL's answers | Ties are open | sql#what-runs-on-the-nodes; cohorts#forms |
| K11 | CSV files and lists of ids may have `#` comments; a file with two readings is refused | Below the header only short prose, if the first 2 MiB have one; `--comments`, `--no-comments` | files#csv, #lists-of-ids |
| K12 | Quoted values whose lines could be rows are refused; a file already loaded is refused, compressed or not | `--again` | files#csv; loading#repeating-a-load |
| K13 | `withdraw` exits 0 only if each id was known and no table keeps its rows | `--allow-unknown`, `--except`, `--only` | promises; erasing |
| K14 | (Weaker) L29's "fails if the server gives no complete listing" is now only advice | Grant `s3:ListBucketVersions` | loading#from-s3 |
| K15 | (Changed X9) A saved cohort is a view in the analyst's schema, so on every gateway | | explorer#cohorts |
| K16 | (Changed L25) A transaction open across `alter` is ended after 5 s; `WITH HOLD` cursors fail after a widening or drop | | CHANGELOG; corner-cases#changing-columns |
| K17 | A shared view may only gain columns at its end while objects depend on it; a withdrawal takes its id out of the view's lists | | groups#sharing, #views |

## The operator's tools

From the documents only. Pages are under docs/guide unless said.

### Added

- Backups and restores work on `s3://`. Nodes get signed URLs, never the credentials or the key. (backup)
- `--key-file` encrypts all but sizes and epochs' numbers. A folder has one key. (backup#backup)
- Backups have analysts' schemas and derived tables. (backup#backup, own-schema, derived-tables)
- A restore that takes the backup's users takes their schemas and derived tables **as of the latest backup**, and keeps any changed in the cluster. (reference/corner-cases#backups)
- `restore --table` restores one table beside the others, with no grants. (backup#restore)
- A restore undoes no retraction or correction unasked: it lists them and refuses without `--as-it-was`. (backup#undo, reference/promises)
- `withdraw` writes a notice to the last 32 places, so no restore brings a participant back. It warns, and `status` names, one it can't tell. (backup#what-stays-gone)
- An unreadable later manifest, list or notice refuses `restore`, and `backup` deletes nothing. (backup#a-damaged-folder)
- `--refresh` keeps a standby: only new files, one epoch's switch while it answers, every change refused (25006) until `promote`. (backup#a-standby)
- A standby's recovery point is the start of the last finished backup, plus every withdrawal that reached the folder. (backup#a-standby)
- `user confirm` is needed once on a standby, not at each refresh (changes O28). (backup#a-standby)
- `recover` never chooses between rival states; `--state`/`--keep` name one. An unheard-of commit that returns stops the cluster. (recovery, reference/promises)
- A wiped gateway gets back all but what the administrator made in SQL (widens O17). (recovery)
- At the upgrade each gateway saves its analysts' objects before it opens its port; a second of one name gets a suffix. (CHANGELOG)
- Said mended: an interrupted `recover` undoing a batch (D34), a killed load preferred (D14), a fast standby's clock (O27).

### Changed

- O13, O26, O27: a restore repeats only withdrawals, dropped columns and dropped releases. Retractions, corrections and renames are no longer repeated. `--corrected-facts` and `--doubtful-retractions` are gone. (backup, CHANGELOG)
- O12: a load repeated after a restore brings all its facts. (CHANGELOG)
- O10: a URL is accepted. A folder of 0.3.1 or earlier needs `--adopt-folder`. (CHANGELOG)
- O16: manifests are `SCBACK06`, beside older software's as `N.v6`. (backup#the-folder)

### Weakened or newly limited

- D34: an interrupted `recover` is no longer finished or dropped by the nodes; run it again. `status` may ask for one dead node. (recovery, reference/known-issues)
- A recovery takes the lost commits from analysts' schemas too, and doesn't list them. (reference/known-issues)
- A `withdraw` that can't tell a backup exits 0. After `reset-catalog` none is told until its next backup. (reference/known-issues)
- Notices don't carry retractions, dropped columns or revocations. A standby learns those only from a backup. (backup, reference/known-issues)
- A refresh beside a running backup may fail with "cannot open". (reference/known-issues)
- Failing back needs a new cluster: the old one keeps its own schemas. (backup#a-standby)
- After an undo, analysts must replace their views, and remake derived tables made under a level's policy. (backup#undo)
- No longer stated: that an interrupted backup harms no earlier one, that only its owner can read it, that it deletes only its own files (O9, O10); that a restore is one commit and a repeat changes nothing (O11); that an upgrade works on full disks (O14).
- The last check judged neither upgrades, changed columns nor S3. (reference/promises#the-last-check)
