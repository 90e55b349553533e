# What became of 0.3.0's leads

This lists the defects that 0.3.0's journal and manual recorded, and its testing models' leads that suggest a loss, a wrong answer or a leak.
Some were **not tried**, for lack of time, and those may still be bugs.

"Fixed" means that the linked entry describes the same failure and names its test. The entries were read for this list, but their tests were not read or run again.
Rows 30, 37 and 38 were run on b11bb26, and most tries with counts on ab4d50c.

## From the journal and the manual

| # | Lead | Outcome |
|---|---|---|
| 1 | Nodes crash while hashing, in a join that reads from disk | Fixed in 0.3.0 with a unit test. Not tried again here |
| 2 | A statement runs under a policy and its replacement | Fixed: [policy-replaced-in-two-steps](bugs/policy-replaced-in-two-steps.md) |
| 3 | p99 passes 3 s at 400 nodes | Open, with no test. Not tried: it needs 400 machines |
| 4 | Statements wait minutes for a gateway's two places for shares | Reproduced, and [measured](shares.md#hundreds-at-once). The limit stays. Of 300 statements forced into shares at once, 184 had no answer in 100 s. Another user's took 0.1 s at most |
| 5 | Seven ways round policies and small counts | Fixed in 0.3.0. Not tried again here |
| 6 | One unexplained abort under ASan | Not tried |
| 7 | Sentinels and subtotals load as facts | A documented limit. Not tried |
| 8 | An answer where PostgreSQL fails, over a joined `VALUES` row | Fixed: [join-to-code-list-dropped-matches](bugs/join-to-code-list-dropped-matches.md) |
| 9 | Loads stall when only new connections to etcd's leader fail | Not reproduced, by an earlier model, in 2 directed tries and 19 random partitions |
| 10 | A doubled lease never shrinks | Fixed: [lease-doubles-after-a-cut](bugs/lease-doubles-after-a-cut.md) |
| 11 | Nodes pass their memory | Open: [small-nodes-pass-their-memory](bugs/small-nodes-pass-their-memory.md) |
| 12 | A wide top fails with 08006 at 400 nodes, as compaction begins | Mended from reading in 0.3.0. Not tried |
| 13 | A small top fails with 54000 at 400 nodes, during a load | Mended from reading in 0.3.0, with no test. Not tried |
| 14 | Open slices fill the nodes at 50 million participants | A near relative is fixed: [idle-caches-refuse-statements](bugs/idle-caches-refuse-statements.md). Not tried at that size |
| 15 | A late clean-up deletes a batch | Fixed in 0.3.0 (`test_old_catalog.py`). So is a relative: [late-commit-into-an-old-catalog](bugs/late-commit-into-an-old-catalog.md) |
| 16 | False errors from a side of a join that PostgreSQL never reads | Its kind is open: [false-errors-without-fallback](bugs/false-errors-without-fallback.md). Its two seeds were not replayed |
| 17 | False errors where the fallback is off | Open: [false-errors-without-fallback](bugs/false-errors-without-fallback.md) |
| 18 | No error for a value that nothing needs | Open: [false-errors-without-fallback](bugs/false-errors-without-fallback.md) |
| 19 | A device gives back other bytes | Fixed: [mapped-pages-trusted](bugs/mapped-pages-trusted.md) |
| 20 | Another program writes to a run | Fixed: [mapped-pages-trusted](bugs/mapped-pages-trusted.md) |
| 21 | A hung disk keeps threads | Fixed for loads, builds and repair: [hung-disk-takes-threads](bugs/hung-disk-takes-threads.md). Such a node stopped in 3 s, and didn't start until the disk returned, as the manual says |
| 22 | Three witnesses lose their disks | A documented limit, beyond two lost nodes. Not tried |
| 23 | A cut-off gateway answers after `recover --accept-loss` | A documented limit. Not tried |
| 24 | An upgrade from 0.2.0 with a commit half published | Not reproduced, in three runs from 0.2.0 and three from 0.3.0 |
| 25 | Exceptions to "any two nodes down" | Documented limits. Not tried. `status` [no longer calls one of them healthy](bugs/healthy-with-one-whole-holder.md) |
| 26 | A transaction fails once its gateway has lost the catalog | A near relative is fixed: [pin-used-before-recorded](bugs/pin-used-before-recorded.md). The limit itself was not tried |
| 27 | Withdrawn people come back | Fixed for later tables: [later-table-took-the-withdrawn](bugs/later-table-took-the-withdrawn.md). The rest are documented limits, and were not tried |
| 28 | Small counts yield figures by subtraction | Fixed within a statement: [large-figures-differ-by-one-person](bugs/large-figures-differ-by-one-person.md). Across them it is [beyond any mask](masked-totals.md#what-no-mask-prevents) |
| 29 | One certificate can't be revoked, and the like | Documented limits. Not tried |
| 30 | A policy of millions of scattered participants | Reproduced, and open: [scattered-consent-refused](bugs/scattered-consent-refused.md) |
| 31 | A folded `coalesce` loses its modifier | Fixed: [folded-choice-loses-modifier](bugs/folded-choice-loses-modifier.md) |
| 32 | Doubles are rounded on the way; a key has another spelling | The first is fixed: [doubles-rounded-on-the-way](bugs/doubles-rounded-on-the-way.md). The second is a documented limit, and was not tried |
| 33 | 9 of 80,000 random statements timed out unjudged | The judge now reports our side's time-out as a difference. See [the long runs](random-statements.md#031) |
| 34 | `TABLESAMPLE` is refused, and some forms stream | Documented limits. Not tried |
| 35 | Heavy statements slow others past the bar | Open, with no test. Not tried |
| 36 | A purge never ends on nearly full disks | Fixed beside a release: [purge-beside-frozen-copy](bugs/purge-beside-frozen-copy.md). It ended after each of about 34 faults too |
| 37 | `alter` under open readers | No crash reproduced. 53 columns were added in 35 s under four sessions that read nine forms, mostly of whole rows, by cursors and plainly. 5,280 transactions had the right numbers of rows; values were not compared. 65 failed with 0A000, as a prepared statement's result had changed, and one `RETURN NEXT` with 42804 |
| 38 | The loader is outside the memory account | Reproduced, and mended: [loader-outside-the-account](bugs/loader-outside-the-account.md) |
| 39 | A load part with broken links; clients of a gateway that lost power | The first is fixed: [moved-part-stalls-batch](bugs/moved-part-stalls-batch.md). Power losses of hosts gave no wrong answer |

## From testing

| Lead | Outcome |
|---|---|
| A file loads twice if its partition's value is spelt otherwise | Fixed: [respelled-partition-loads-twice](bugs/respelled-partition-loads-twice.md) |
| A file's column wins over its folder | Fixed: [file-against-its-folder](bugs/file-against-its-folder.md) |
| Folders such as `site=NA` become labels with no note | Another model saw them load as written. Unchanged, with no test |
| A list of ids is trimmed | Fixed: [listed-ids-trimmed](bugs/listed-ids-trimmed.md) |
| An empty Parquet string becomes NULL | Fixed: [blank-parquet-string](bugs/blank-parquet-string.md) |
| Durations load as bare integers | Fixed: [durations-lose-their-unit](bugs/durations-lose-their-unit.md) |
| `infer` takes `NO` for false | Fixed: [norway-inferred-as-false](bugs/norway-inferred-as-false.md) |
| A stopped statement unwinds through a library, and damages the heap | Fixed: [cancel-crashes-nodes](bugs/cancel-crashes-nodes.md), [stopped-request-leaks-memory](bugs/stopped-request-leaks-memory.md) |
| A slice's stale id after a split, in cursors and cohort steps | Fixed for extracts: [split-loses-rows-of-extracts](bugs/split-loses-rows-of-extracts.md). Not reproduced in 20 other forms, by 420 statements and 540 cursors |
| Two slices with equal runs and no entity lose rows | Not reproduced, by another model, on 12,000 equal rows in pieces of 10 values |
| One statement's parts meet two layouts | Fixed: [statement-mixes-layouts](bugs/statement-mixes-layouts.md), [disagreeing-parts-abort-gateway](bugs/disagreeing-parts-abort-gateway.md) |
| A cached probe of another layout, in an export or a top | The cause is fixed: [cached-probe-of-another-layout](bugs/cached-probe-of-another-layout.md). 24 exports and 72 tops were then right |
| A recompiled piece repeats or loses rows | Fixed: [recompiled-exchange-repeats-rows](bugs/recompiled-exchange-repeats-rows.md) |
| A kept cohort outlives a change of type or settings | Fixed: [kept-cohort-altered-type](bugs/kept-cohort-altered-type.md), [kept-cohort-json-settings](bugs/kept-cohort-json-settings.md) |
| `shellcube.batches` reads a later epoch | Fixed: [batches-view-read-a-later-epoch](bugs/batches-view-read-a-later-epoch.md) |
| A cancel leaves a pin, or drops one | Fixed: [cancel-left-a-pin](bugs/cancel-left-a-pin.md), [cancelled-release-dropped-a-pin](bugs/cancelled-release-dropped-a-pin.md) |
| A release that leaves out all facts is taken to have some | Not reproduced, by an earlier model, in about ten statements |
| A controller commits late into an old catalog | Not reproduced, by an earlier model, in 9 pauses. A loader's case is fixed: [late-commit-into-an-old-catalog](bugs/late-commit-into-an-old-catalog.md) |
| A change id is given twice | Fixed: [reused-change-id](bugs/reused-change-id.md) |
| A withdrawal trusts a wrong run | Fixed: [run-under-another-name](bugs/run-under-another-name.md) |
| A failed part's labels are never purged | Fixed: [refused-part-outlives-withdrawal](bugs/refused-part-outlives-withdrawal.md) |
| A pinned state's holders are removed or lost | Fixed: [unread-pin-taken-for-gone](bugs/unread-pin-taken-for-gone.md), [removal-deletes-pinned-files](bugs/removal-deletes-pinned-files.md) |
| Healthy with fewer than three whole holders | Fixed: [healthy-with-one-whole-holder](bugs/healthy-with-one-whole-holder.md) |
| A leader that reaches no node purges nothing | Fixed: [leader-reaches-no-node](bugs/leader-reaches-no-node.md) |
| `purged` doesn't wait for gateways | Fixed: [purged-after-paused-gateway](bugs/purged-after-paused-gateway.md) |
| An idle session keeps a deleted dictionary | Fixed: [idle-session-keeps-image](bugs/idle-session-keeps-image.md) |
| A file whose `stat` fails outlives a purge | Fixed: [file-whose-stat-fails](bugs/file-whose-stat-fails.md) |
| Shared rows stay in etcd's log | Fixed: [catalog-kept-shared-rows](bugs/catalog-kept-shared-rows.md) |
| Erasures that keep coming, or another table's split, put off a purge | Not reproduced by 55 withdrawals in 45 s. Another table's split was not tried |
| A transaction loses its files after three `reset-catalog`s | Fixed: [reset-catalog-drops-pins](bugs/reset-catalog-drops-pins.md) |
| A transaction fails when nodes change address | Fixed: [changed-addresses](bugs/changed-addresses.md) |
| `reset-catalog` after every first node was replaced | The stall is fixed: [reset-catalog-after-nodes-were-replaced](bugs/reset-catalog-after-nodes-were-replaced.md). So, nearly, are [erased hosts that run again](bugs/founded-again.md) |
| `reset-catalog` on only some hosts | No batch was lost in ten tries. The advice is mended: [reset-on-some-hosts](bugs/reset-on-some-hosts.md) |
| Two `node add`s at once, from two copies of the folder | Fixed: [two-node-adds](bugs/two-node-adds.md) |
| `node remove` from a copy of a local folder leaves files under `purged` | The command now says so: [removed-from-a-copy](bugs/removed-from-a-copy.md) |
| A new table gets a lost one's grants | Fixed: [recover-passed-on-grants](bugs/recover-passed-on-grants.md) |
| `recover` finds no state after all nodes went back | Fixed: [recover-finds-no-state](bugs/recover-finds-no-state.md) |
| A restore is interrupted before its users | Fixed: [restore-dies-before-its-users](bugs/restore-dies-before-its-users.md) |
| Unreadable manifests let `backup` prune a folder | Fixed where `stat` fails: [unexamined-manifest-counts-as-absent](bugs/unexamined-manifest-counts-as-absent.md). A later format was refused by nine commands of nine |
| An error from `flock` counts as holding a backup's lock | Not reproduced, with five errors |
| A read error in a spill puts zeros in a run | Not reproduced, by another model, in 15 loads, 9 with a spill cut short |
| A witness acknowledges a record that was never synced | Not tried: it needs a power cut |
| A diverged catalog member is missed past 4 MiB | Not tried |
| A writer or witness is paused for over 512 commits | Not reproduced, in pauses of 576 and 580 versions. The writer was paused in one |
| A root passes 4 KiB on full disks | Fixed: [long-root-on-full-disks](bugs/long-root-on-full-disks.md) |
| A saved cohort or a dictionary's image has no checksum | Fixed: [saved-cohort-unchecked](bugs/saved-cohort-unchecked.md), [dictionary-image-unchecked](bugs/dictionary-image-unchecked.md) |
| Dropped tables' lists are known by their count; a loan keeps its first slice's id | Not tried. By reading, neither can be reached |
| A stalled command puts back stale users | Fixed for commands: [stalled-command-undid-user-remove](bugs/stalled-command-undid-user-remove.md). Not reproduced by seven pauses of a gateway, at random times |
| Autovacuum reads facts unaudited | Fixed: [autovacuum-read-facts](bugs/autovacuum-read-facts.md) |
| A parallel worker passes a policy | Fixed: [parallel-worker-passed-a-policy](bugs/parallel-worker-passed-a-policy.md) |
| An export mixes policies | Fixed: [export-mixes-policies](bugs/export-mixes-policies.md) |
| A later consent table has another entity | Fixed: [consent-table-of-another-entity](bugs/consent-table-of-another-entity.md) |
| `default_transaction_read_only` in a site's file stops revocations | An outage, and fixed: [site-settings-reached-the-gateway](bugs/site-settings-reached-the-gateway.md) |

## From the testing of 0.3.1

None of these has a test.

| Lead | Evidence |
|---|---|
| `status` says healthy while queries hang on a state that can't be read | Seen once, after [two `node add`s](bugs/two-node-adds.md) |
| `status --check` passes an LDAP rule with a wrong base, or a plain bind where the server needs TLS | Seen once each |
| Two blank catalog hosts that start first after a whole stop end, and need a second `start` | Seen once |
| If another program takes each byte that is freed, the reserve runs out, and `withdraw` or `drop` fails | Seen, with no loss |
| A silent node fills the others' disks for half a minute, from 85% | Seen, with no load running |
| `--trim` does nothing to Parquet. Its strings `13/01/2026` and `01/13/2026` both load in one column | Since fixed, with tests in `test_whole_batch.py` |
| After `reset-catalog`, clean-up doesn't wait for a backup's or an export's own pins | By reading |
| A frozen copy's round is thrown away if a withdrawal commits during it, so long rounds could starve | By reading |
| A restore's rule for retractions in another cluster's history can bring back a retracted batch | By reading |
| `revoke` from a `cluster.toml` that lacks a gateway doesn't wait out that gateway's lease | By reading |

## From the testing of 0.4.0 and its fixes

| Part | Outcome |
|---|---|
| Commands | Not reproduced: that `--replace-by` fixes its key's ids before it waits for the lock |
| Removals | Fixed: [unknown keys](bugs/unknown-key-replaces-null-facts.md), [joined ids](bugs/joined-ids-withdrew-nobody.md), [a list named twice](bugs/list-named-twice.md). An id from a folder's name is as documented |
| Recovery | [Rival loads](bugs/recover-chose-the-wrong-stored-state.md) are partly mended. Fixed: [a disk that is out of use](bugs/unusable-disk-counted-as-purged.md) |
| Restores | Fixed: [manifests that were left](bugs/keep-left-manifests.md). Open: [clocks](bugs/fast-standby-revives-a-batch.md) |
| Views | Fixed, but for one form: [`GROUPING()`](bugs/widened-grouping-could-not-be-shared.md), [functions after a drop](bugs/parsed-function-failed-after-a-drop.md) |
| Order | Fixed: [all three](bugs/orders-lost-behind-constant-keys-and-lists.md) |
| Planning | Not followed: two random statements got 53200 for a huge join that PostgreSQL skipped |
| Files | Tried, and unchanged. `infer` makes `1,250` beside `70,5` an integer, but asks for `--decimal`. An empty part, `20260131T093000Z`, Oracle's dotted times and Parquet's times of day are refused, and the manual offers none |

## From the testing of 0.4.1

None has been followed to its end.

| Part | Seen | By reading |
|---|---|---|
| Restores | `restore --timeout 3` fails at once with one node of three down | `restore` and the node commands check no order of arrival |
| Backups | | If the controller ends the first turn of a dropped column's purge before a backup's first round, the backup may keep that column. `--keep 2` may not warn of a set-aside table that has since been unshared |
| Order of commands | Parallel `share`s of one name get 40000, as did 1 of 12 equal `policy add`s. A `revoke` from a clock 0.4 s behind failed in 2 of 6 tries | The notes of arrival are lost with the catalog's data. A command that fails notes nothing, except `unshare` |
| Withdrawals | Fixed: joined ids passed for one. [Any unknown id now fails](unknown-ids.md) | |
| Files | Fixed: [a short row inside quotes](comments-and-quotes.md), and a deleted `_temporary/` marker, which was tried only on the store in memory | Fixed: [any 403 or 404 was taken for "not offered"](bugs/deleted-keys-hide-objects.md) |
| Upkeep | Pinned files were short of copies 150 s after the last fault. With the reserve spent and no controller, `recover` fails until room is freed. With 15 s opens on one node, a purge hadn't ended after 130 s | Steady retractions may starve the purge of the last slices. An empty `peer-url` stops a catalog server while there is no quorum |
| Gateways | A missing library in `session_preload_libraries` stops every login, and `status` doesn't name the file. [Mended from reading](gateway-guards.md#audit-files): a `FETCH` in PL/pgSQL from a held cursor answered before its record was synced | Likewise: the old audit file wasn't synced at midnight |
| Cursors | `DROP TABLE` of a table that a parameter pruned gives XX000 in place of the first error. `TRUNCATE` of a table whose join was removed is refused | The second plan of an unnamed portal, or after an outgrown look-up, is still made late. It takes up a change to a domain that had checks |
| Order | `array_agg` over a sorted subquery with an `EXISTS` of facts comes out reversed, as PostgreSQL picks another join. SQL leaves that open | |
| Shared views | | `GROUPING()` of a numeric's cast in a subquery may still be refused at `share` |
| Explorer | St John's went back from 00:01 in 2010, and that minute counts in the day before. Bands such as `1000-4999` pass for years | A dictionary's masks compare facts with a least number of people |
| Scale | A self-join fails with 53200 on nodes of 192 MiB once one key has 1,150 rows. At a load average of 376, an exchanged window had no answer in 249 s | |

## From the testing of 0.5.0

None has been traced, and none has a test.

| Lead | Evidence |
|---|---|
| False 53200 on about 10,000 facts | 16 times in two recordings, 80 to 130 s after a whole restart. Most nodes then had 290 to 330 of their 384 MiB resident. Clients of three gateways wrote derived tables, and joined or filtered the facts by 60,000 to 100,000 generated rows, beside loads, kills, pauses and cuts. Without the faults and derived tables, nodes stayed near 150 MB and nothing failed. Not tried since idle connections stopped keeping buffers |
| A stalled command undid a later one, after a pause at 0.43 s and a `reset-catalog` | Once, and not again in 40 tries. At a load average of 180, it may still have been [loading its libraries](bugs/stall-while-linking-undoes-a-load.md) |
| `LOCK TABLE` in any mode turns a derived table ordinary | Seen by two models, the second with `ACCESS SHARE` |
| A derived table accepts `DROP`, `TRUNCATE` and `CREATE INDEX` under the session's open cursor, which PostgreSQL refuses | One model's report. In another's try, with a plain cursor that had yet to fetch, all three got 55006 |
| `recover` said "nothing to recover" while shards had no copy | Three times, in the rounds below |
| A load failed just after `recover`, with one node away | Twice, in the rounds below |
| Analysts' large objects are in no backup, and nothing says so | Seen by two models. After `lo_from_bytea`, a backup and a restore, the new cluster had none |

Each round of recovery took a snapshot of five stopped nodes, loaded two batches, and stopped them again. Three or four were then put back, emptied or left away, with at most two of the last two kinds.
A `recover --accept-loss` was killed after 3 to 3.5 s and repeated, and a load followed at once.

### Promises of 0.4.1 that the manual had dropped or narrowed

These had only lost their sentences, and have them again.

| Promise | Test in tests/cluster |
|---|---|
| An interrupted backup harms no earlier one, and only its owner can read one | `test_a_killed_backup_leaves_the_last_one_whole_and_all_files_private` |
| A backup deletes only its own files | `test_only_files_that_a_backup_wrote_are_deleted` |
| A restore is one commit, and its repeat changes nothing | `test_users_and_dropped_tables_lists_come_in_the_tables_commit`, and the one before it |
| Queries answer after an upgrade on full disks | `test_scans_answer_after_an_upgrade_on_full_disks`, from 0.3.1. Saving the schemas of 0.4.1's analysts on full disks was not tried |
| A load fails without a complete listing | `test_only_a_complete_listing_is_loaded`. A store that [hides the gap](bugs/deleted-keys-hide-objects.md) was an exception then too |

A model that compared the two manuals also listed these, which nobody has followed:

- The nodes no longer finish or drop an interrupted `recover`, so it must be run again.
- A recovery takes the lost commits from analysts' schemas too, and doesn't list them.
- A standby learns of retractions, dropped columns and revocations only from a backup.
- A refresh beside a running backup may fail with "cannot open".
- Failing back needs a new cluster.
- After an undo, analysts must replace their views, and remake derived tables that were made under a level's policy.

## Seen in random statements, and not traced

- Eleven of 215,000 statements [timed out](random-statements.md#040) on a busy machine. Only the seed 44329802969 was kept, and it gave the right answer when [replayed](random-statements.md#041).
- Seed 33329359854 raises [a known false error](bugs/false-errors-without-fallback.md). Of the earlier leads, 33329362043 is mended, and 33329354501 and 33329365280 didn't differ when replayed with every strategy.
