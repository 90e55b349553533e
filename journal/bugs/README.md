# The bugs

Each entry says who found a bug, how it showed, its cause, the fix, what that cost, and its test. [Another page](what-to-check.md) lists the statements that earlier releases could answer wrongly.

## Open, in whole or in part

- [Open bugs in analysts' schemas](saved-objects.md)
- [A program that keeps filling the disks drains the reserve after a long withdrawal](another-program-drains-the-reserve.md)
- [`query cancel` waited for nodes that were down](cancel-waited-for-the-nodes.md)
- [A change was from another sex, or from years before](change-from-the-wrong-member.md)
- [Open: a cohort stops following a retyped table](cohort-lost-its-retyped-table.md)
- [A copy of a cluster deletes the original's backups](copy-deletes-the-originals-backups.md)
- [A cursor that fell back misjudged its partitions](cursor-and-its-partitions.md)
- [One dead disk keeps a cluster down at the first start after an upgrade](dead-disk-without-roster.md)
- [Open: rows that a deferred trigger copies have no sources](deferred-trigger-copies-hidden-rows.md)
- [A statement answered where PostgreSQL always raises an error](errors-of-unneeded-values.md)
- [A statement can raise an error for a value that PostgreSQL would never compute](false-errors-without-fallback.md)
- [A standby whose clock is ahead can bring back a retracted batch](fast-standby-revives-a-batch.md)
- [A function's results landed in the wrong columns](functions-rows-in-the-wrong-columns.md)
- [A statement can see half of a transaction that writes both kinds of table](half-a-transaction.md)
- [Open: a gateway that is killed in an upgrade duplicates analysts' tables](killed-upgrade-duplicates-tables.md)
- [Open: a gateway that was paused runs a replaced function inside another](lagging-gateway-runs-an-old-function.md)
- [Open: rows that move to another partition lose their label and their sources](moved-rows-lose-their-labels.md)
- [Open: once a removed user's name is used again, writes to the old tables fail](namesake-blocks-writes-to-old-tables.md)
- [Open: a new label on a partitioned column misses its partitions](new-label-misses-partitions.md)
- [A press of Replace was lost during a save](press-during-a-save.md)
- [A gateway dropped analysts' own views](gateway-dropped-analysts-views.md)
- [A recovery whose voters all died undoes a later batch](promised-recovery-undoes-a-later-batch.md)
- [Open: a new controller forgets that a node had an old disk](purged-forgets-an-old-disk.md)
- [`recover` chose wrongly among the stored states](recover-chose-the-wrong-stored-state.md)
- [After full disks, a rolling restart took an open transaction's facts](restarts-lost-a-moved-state.md)
- [A restore is refused for a release that is older than a dropped column](restore-refused-for-an-older-release.md)
- [Open: retyping a derived table's column of ids deletes other people's rows](retyped-column-keeps-its-label.md)
- [Small nodes can't answer under a policy of millions of scattered participants](scattered-consent-refused.md)
- [Open: a second restore puts a derived table over one that an analyst has updated](second-restore-hides-an-updated-table.md)
- [Open: `withdraw --only` deletes from a copy of another table's shared cohort](shared-cohort-names-the-wrong-table.md)
- [Small nodes pass their memory, and keep statements waiting, while they build](small-nodes-pass-their-memory.md)
- [Open: a snapshot's second run takes its table out of the cluster](snapshot-leaves-the-cluster.md)
- [Open: a command that stalls while its libraries load undoes a later load](stall-while-linking-undoes-a-load.md)
- [`status` misses a disk that another program has nearly filled](status-misses-a-filled-disk.md)
- [Open: a saved value whose text reads back otherwise differs between gateways](text-that-reads-back-otherwise.md)
- [Open: after an upgrade, tables whose parts have one name can't both be made](upgrade-clashes-on-names-of-parts.md)
- [Open: after an upgrade, a view answers from another gateway's namesake](upgrade-makes-a-view-on-a-namesake.md)
- [Open: a view of a fact table that was dropped and created again differs by gateway](view-of-a-recreated-table-differs.md)

## Limits that the manual states

- [Deleted keys hid objects from a listing](deleted-keys-hide-objects.md)
- [A point that groups thousands, with nothing to show it](grouping-point-with-no-sign.md)

## Fixed

- [A spreadsheet's zero was read as NULL](accounting-zero-read-as-null.md)
- [The administrator's statements ran unaudited on a full log disk](administrator-ran-unaudited.md)
- [One `alter --drop` also dropped a later column of that name](alter-drop-runs-twice.md)
- [A paused `alter` undid a later one that had changed nothing](alter-with-no-effect-is-undone.md)
- [A release gave other answers after `alter`, and said that it had not changed](altered-release-said-unchanged.md)
- [A code with two readings loaded as a value](ambiguous-code-loaded-as-a-value.md)
- [A skipped column decided the decimal mark](another-column-settled-a-mark.md)
- [Another file's column overruled a format](another-file-overruled-a-format.md)
- [Two elements of one `array_agg` could be the same row](array-elements-from-two-sorts.md)
- [A statement got facts before its audit record was synced](audit-record-not-synced.md)
- [A statement that didn't itself read the cluster was audited only if it finished](audit-waited-for-the-end.md)
- [Autovacuum read facts for an analyst, unaudited and past her limit](autovacuum-read-facts.md)
- [A restore left out every fact that a dropped column's back-fill had replaced](back-fill-of-a-dropped-column-empties-a-restore.md)
- [A backup deleted files that it had never written](backup-deletes-other-files.md)
- [`backup --keep 1` succeeded with withdrawn ids in a table that was set aside](backup-keeps-a-set-aside-table.md)
- [`backup` succeeded, and pruned, while what it kept could not be restored](backup-keeps-damaged-files.md)
- [`backup --keep 1` kept withdrawn and retracted facts that were only marked](backup-of-an-unpurged-frozen-copy.md)
- [A cluster that was put back from a snapshot overwrote the backup of what it lost](backup-overwrites-another-history.md)
- [The first backup after an upgrade replaced the way back, or gave 0.2.0 users without their policies](backup-replaces-the-way-back.md)
- [`backup --keep 1` kept a retracted batch without saying so](backup-silent-on-retracted.md)
- [A backup waited for removals that came after it](backup-waits-for-later-removals.md)
- [A bad value of a setting that needs a restart was accepted](bad-restart-setting-was-accepted.md)
- [A batch was acknowledged on nodes that had been drained](batch-acknowledged-on-drained-nodes.md)
- [shellcube.batches read a later epoch than the rest of its statement](batches-view-read-a-later-epoch.md)
- [A file of only blank rows was refused as already loaded](blank-file-taken-for-a-repeat.md)
- [A blank Parquet string loaded into a number, date or boolean as NULL](blank-parquet-string.md)
- [A reply that was no listing counted as its last page](blank-reply-ended-a-listing.md)
- [A code among booleans was missed as a float](boolean-code-missed-as-a-float.md)
- [A borrowed slice was filtered by another slice's codes](borrowed-slice-gets-anothers-filter.md)
- [A measure with NULL and both ends of 64 bits was stored wrongly](both-ends-of-64-bits-were-stored-wrongly.md)
- [Both builders of a cube fragment could be in one rack](both-mergers-in-one-rack.md)
- [A numeric compared with a large bound matched nothing](bound-past-64-bits.md)
- [PostgreSQL's log had the password of a rule that was cut in two](broken-rule-logged-its-password.md)
- [A busy backend outlived its postmaster, and kept the gateway from starting](busy-backend-blocks-restart.md)
- [A busy node gave up its sound disks as hung](busy-node-gave-up-sound-disks.md)
- [A cached probe of the old layout was used with the new one](cached-probe-of-another-layout.md)
- [A sequence gave a value twice, and XML lost its declaration](cached-values-and-xml.md)
- [Stopping a statement killed nodes](cancel-crashes-nodes.md)
- [A cancel could take the transaction's epoch and its cursors with it](cancel-dropped-the-epoch.md)
- [A statement that was cancelled while it pinned held up the purge for good](cancel-left-a-pin.md)
- [`query cancel` and `status` missed a gateway](cancel-misses-a-gateway.md)
- [A cancel while a release was opened unpinned the transaction](cancelled-release-dropped-a-pin.md)
- [A cancelled share landed after `unshare`, or in a later group](cancelled-share-outlives-unshare.md)
- [A capped length of stay is refused past 2 million times](capped-length-of-stay-refused.md)
- [A view lost its cast of a field or an array's element](cast-of-a-field-is-lost.md)
- [Changes and clean-up stop once a prefix of the catalog passes 4 MiB](catalog-answers-past-4-mib.md)
- [`purged` was true while the catalog's files held a withdrawn participant's shared rows](catalog-kept-shared-rows.md)
- [etcd's NOSPACE alarm stopped all changes for good, while `status` was healthy](catalog-out-of-space.md)
- [A catalog server died as it joined, and stayed down](catalog-server-died-as-it-joined.md)
- [A catalog server stayed down on a starved machine](catalog-server-stayed-down-on-a-starved-machine.md)
- [Catalog servers with no data stayed out while the others had no quorum](catalog-servers-stayed-out.md)
- [Nodes' new addresses strand a stopped cluster, and fail open transactions](changed-addresses.md)
- [`status --check` passed while LDAP or a keytab kept analysts out](check-missed-ldap-and-keytab.md)
- [`status --check` succeeded while analysts could not log in or read](check-only-inferred.md)
- [`status --check` passed `ldapserver=HOST:PORT`](check-passes-ldap-host-with-port.md)
- [`NULLIF`, `CASE`, `lag` and `UNION ALL` ignored their collation](choice-loses-collation.md)
- [Two participants were taken for one, by a circular proof](circular-proof-of-one-participant.md)
- [Clean-up deleted what was left on nodes that were put back from a snapshot](clean-up-after-nodes-went-back.md)
- [Withdrawing participant 7 deletes shared rows that hold the time 12:07:00](clock-taken-for-an-id.md)
- [Trino's clock times were taken for UTC](clock-times-taken-for-utc.md)
- [A condition on a label and its row of a code map took all of a gateway's memory](code-map-condition-exhausts-the-gateway.md)
- [`--null 99,999` refused participant 99999](code-refuses-a-participant.md)
- [A cohort's first rows of a sorted view were streamed](cohort-of-sorted-view-streams.md)
- [A cohort that had lost its column became everyone](cohort-without-its-column-was-everyone.md)
- [With column grants to many analysts, any change of users stopped them all for a minute](column-grants-stall-analysts.md)
- [An older command undid a later one that had nothing to do](command-with-nothing-to-do-is-undone.md)
- [`load` and `drop` exited 0 and did nothing under a catalog that had gone back](commands-trust-an-old-catalog.md)
- [A table that had been given a comment under 0.2.0 was unreadable after the upgrade](comment-before-an-upgrade.md)
- [A commit brought back a file that clean-up was about to delete](commit-revives-a-doomed-file.md)
- [A load that was repeated from a compressed copy brought back retracted facts](compressed-repeat-revives-facts.md)
- [A trial's `withdraw --only` deleted a real participant from restored cohorts](confined-trial-takes-shared-rows.md)
- [A consent table that was made again with another entity showed those who had refused](consent-table-of-another-entity.md)
- [Every fact had the same `ctid`](constant-ctid.md)
- [A grouping key that folds to a constant, selected twice, differs from PostgreSQL](constant-key-selected-twice.md)
- [A constant sort key dropped a subquery's order](constant-sort-key-dropped-a-sort.md)
- [A refill or a state could reach a disk after `purged`](copy-arrived-after-the-purge.md)
- [A gateway mixed two histories' rows in an analyst's table](copy-mixed-two-histories.md)
- [A copy that kept the catalog's addresses dropped the original's table](copy-with-the-originals-catalog.md)
- [A converted copy with two endings loaded twice](copy-with-two-endings.md)
- [A copy's `recover` changes the original](copys-recover-changes-the-original.md)
- [A participant's `corr` and `regr_r2` were NaN where PostgreSQL gives NULL](correlation-with-nan.md)
- [A crash during a shared table's first fill left its rows beyond any purge](crash-in-a-fill-left-withdrawn-ids.md)
- [A gateway's crash left shared rows that no purge reached](crash-leaves-shared-rows.md)
- [An exchange in passes began again whenever one was crowded out](crowded-pass-began-again.md)
- [A cube's filtered sum of doubles was wrong because of an excluded cell](cube-misreads-sums-of-doubles.md)
- [One bit of a cube file's version gave a wrong minimum](cube-version-unchecked.md)
- [Building a cuboid got nodes killed for memory](cuboid-merge-past-memory.md)
- [Dropping a level while cuboids were being built crashed every node](cuboids-chosen-before-a-drop.md)
- [An open cursor gave no rows after its own table was truncated](cursor-lost-a-truncated-cohort.md)
- [A cursor failed for a dropped function, or for a domain's later check](cursor-met-later-checks.md)
- [A cursor went on under a colleague's row security for a group that the reader had left](cursor-outlives-row-security.md)
- [A cursor over a function read the epoch of its first FETCH](cursor-over-function-read-a-later-epoch.md)
- [A cursor that fell back took up later definitions](cursor-took-up-later-definitions.md)
- [An extract lost rows when its list of participants was cut](cut-list-lost-an-extracts-rows.md)
- [A gateway that was cut off went on giving shared tables to a removed user](cut-off-gateway-serves-shares.md)
- [Files were refused for what their schema declares](declarations-not-applied.md)
- [A set-returning function with default arguments crashed the gateway](default-arguments-crash-gateway.md)
- [A cursor that a SECURITY DEFINER function opened failed when its caller fetched](definers-cursor-refused.md)
- [A deleted object failed its folder's load](deleted-object-stays-listed.md)
- [A derived table's commit missed what other transactions had done](derived-tables-missed-conflicts.md)
- [With many tables, nodes ran out of descriptors together](descriptors-run-out.md)
- [A participant's `stddev` of numerics was NULL if a value was NaN](deviation-of-nan.md)
- [A gateway's dictionary image was never checked](dictionary-image-unchecked.md)
- [Every user could read every data dictionary](dictionary-read-without-a-grant.md)
- [A guest's dictionary showed counts that differed by one](dictionarys-counts-differed-by-one.md)
- [Parts of an answer that disagreed aborted the gateway](disagreeing-parts-abort-gateway.md)
- [A disk that was swapped between a check and a write was written to](disk-swapped-within-a-write.md)
- [`DISTINCT` ignored a list's repeated keys](distinct-ignored-repeated-keys-of-a-list.md)
- [`DISTINCT ON` beside `generate_series` kept one row of each set](distinct-on-drops-generated-rows.md)
- [`DISTINCT ON` over a sorted subquery took another row than PostgreSQL does](distinct-on-ignores-sorted-subquery.md)
- [`DISTINCT ON` doesn't pass on its subquery's order](distinct-on-passes-on-no-order.md)
- [A diverged catalog member was missed past 4 MiB](diverged-member-of-a-large-catalog.md)
- [A share with one group destroyed another group's, if a name had a dot](dotted-group-share.md)
- [A quoted value after a space kept its doubled quotes](doubled-quotes-after-a-space.md)
- [Some sums and variances of doubles were rounded on the way](doubles-rounded-on-the-way.md)
- [Only a file's first rows could cast doubt on a decimal mark](doubts-only-in-the-first-rows.md)
- [`down` returned while a paused PostgreSQL lived](down-leaves-paused-postgres.md)
- [A download dropped characters of labels](download-dropped-characters.md)
- [Dropping a column broke the views of users who were granted only some columns](drop-broke-views-under-column-grants.md)
- [`drop` forgot who was withdrawn if the list's holders were down](drop-forgets-the-withdrawn.md)
- [`drop` takes late disks for lost ones](drop-takes-late-disks-for-lost.md)
- [A statement whose aggregate was just dropped ended every session](dropped-aggregate-crashed-the-gateway.md)
- [A dropped column read as NULL, or crashed PostgreSQL](dropped-column-read-as-null.md)
- [A dropped column came back if its alter had been repeated](dropped-column-returns-after-a-repeated-alter.md)
- [A dropped table with another type of id kept withdrawals out of shared cohorts](dropped-table-shields-cohort.md)
- [Every `drop` copied the table's whole list of the withdrawn into the state, for good](drops-swell-the-state.md)
- [A later part's dry run was refused for repeating itself](dry-run-of-a-later-part.md)
- [Parquet durations loaded as bare counts of each file's unit](durations-lose-their-unit.md)
- [A restore of an earlier epoch lost later derived tables, and revived old grants](earlier-epoch-had-old-derived-tables.md)
- [Clean-up deleted a pinned file from its earlier heirs before the next had it](earlier-heirs-lose-pinned-files.md)
- [After an upgrade and a restore, a repeated load filled exchanged columns](earlier-load-filled-exchanged-columns.md)
- [A restore applied 0.3.0's `withdraw --only` to a table that 0.3.0 had dropped](earlier-only-after-a-drop.md)
- [An earlier release's `withdraw --only` reached tables that the person never left](earlier-only-bars-later-table.md)
- [An earlier release started an upgraded cluster as new, if its catalog was empty](earlier-release-founds-upgraded-cluster.md)
- [A uuid in mixed case that 0.3.0 withdrew stays in a shared `uuid` column](earlier-uuid-in-mixed-case.md)
- [A uuid with odd hyphens that 0.3.0 withdrew stayed in a shared `uuid` column](earlier-uuid-with-odd-hyphens.md)
- [A failed read of the state leaked a root](early-return-leaked-members.md)
- [With ties, `a[1]` wasn't the first element of `a`](element-and-whole-array.md)
- [An empty value counted as no option](empty-option-meant-none.md)
- [An empty first page hid a folder in S3](empty-page-hid-a-folder.md)
- [An emptied witness and an emptied catalog waited for each other](empty-witness-and-empty-catalog.md)
- [EXPLAIN counted the facts that a view hides](explain-counts-below-a-view.md)
- ["Change from previous" skipped absent periods](explorer-change-skips-a-period.md)
- [The explorer changed gateway unseen](explorer-changed-gateway-unseen.md)
- [A download had changes under the headings of values](explorer-changes-called-values.md)
- [Editing a cohort from another table changed whom it starts with](explorer-cohort-forgets-its-table.md)
- [The explorer's pages give away a masked cohort's size](explorer-compare-gives-a-size-away.md)
- [The explorer's day began an hour late where midnight repeats](explorer-day-began-an-hour-late.md)
- [A download rounded long numerics](explorer-download-rounds.md)
- [In a cohort's step, one fact counted as both facts](explorer-fact-is-its-own-second.md)
- [One statement took the explorer to 3 GB](explorer-holds-a-huge-answer.md)
- [Days from 100 to 30 gave nobody, in silence](explorer-impossible-days.md)
- [NULL and the label `(missing)` had the same text](explorer-label-like-null.md)
- [The explorer left three things unsaid](explorer-leaves-things-unsaid.md)
- [A change took a group that was left out for zero](explorer-left-out-group-is-zero.md)
- [A link to a release fails once a column is renamed](explorer-link-fails-after-a-rename.md)
- [One page of the explorer showed two epochs](explorer-mixes-epochs.md)
- [The explorer computed a named measure by its old formula](explorer-old-formula.md)
- [The explorer went on reading after a password had changed](explorer-outlives-a-password.md)
- [Enter replaced a saved cohort with a new one of its name](explorer-overwrites-a-cohort.md)
- [A range of bands went by the alphabet](explorer-range-ignores-order.md)
- [The explorer misreported what was saved or refused](explorer-raw-messages.md)
- [Replacing a shared cohort left the group's copy as it was](explorer-replace-forgets-sharing.md)
- [A roll-up lifted the analyst's own filter](explorer-roll-up-lifts-a-filter.md)
- [The explorer rounded some to none, and most to all](explorer-rounds-to-none-or-all.md)
- [The search showed ten of 164 matches, in silence](explorer-search-hides-matches.md)
- [The pivot showed a saved cohort's old steps under its name](explorer-stale-cohort.md)
- [A saved cohort's steps could stand for other people than its view](explorer-steps-differ-from-the-view.md)
- [The explorer waited for a gateway that was paused in the middle of a request](explorer-waits-for-paused-gateway.md)
- [The change on the year moved only one axis](explorer-year-before-on-one-axis.md)
- [An export through a pooler took the timeout from later clients](export-lifts-a-poolers-timeout.md)
- [An export beside `policy add` wrote a file that was right under neither policy](export-mixes-policies.md)
- [`export` failed on a file system without hard links](export-needs-hard-links.md)
- [An export replaced a file that appeared while it ran](export-replaces-a-new-file.md)
- [An export rounded a record's field to its declared scale](export-rounds-a-records-field.md)
- [An export rounded numerics in silence](export-rounds-numerics.md)
- [max_extract_rows didn't bound SELECT DISTINCT](extract-limit-ignored-groups.md)
- [An extract through a function was refused past 5 million rows](extract-through-a-function-refused.md)
- [`EXISTS` missed a clock time that its zone skips](extreme-of-a-skipped-clock-time.md)
- [A failed `recover`'s state can outlive the purge of an erasure that it meant to give up](failed-recovery-before-an-erasure.md)
- [The state that a failed `recover` had stored outlived `purged`](failed-recovery-leaves-its-state.md)
- [A clock that was ahead refused a later load](fast-clock-refuses-a-later-load.md)
- [Naming an obstacle failed a statement that reads a field of a record](field-of-a-record.md)
- [Figures stayed beside a refused search](figures-stayed-beside-a-refused-search.md)
- [A file's own column won in silence over a partition folder that disagreed](file-against-its-folder.md)
- [`status` said purged while a node kept a file whose `stat` had failed](file-whose-stat-fails.md)
- [A filtered level was taken for the level](filtered-level-taken-for-a-level.md)
- [Filters took every row for NULL, if a measure's values spanned most of 64 bits](filters-on-widely-spaced-values.md)
- [A final Ctrl-Z joined the last label](final-ctrl-z.md)
- [The first row had a running total of several rows](first-rank-disagreed-with-a-running-total.md)
- [Two `first_value` calls read different tied rows](first-values-from-different-rows.md)
- [One wrong bit in a witness's record kept a cluster from starting](flipped-record-format.md)
- [A folded `coalesce` lost its type modifier](folded-choice-loses-modifier.md)
- [An S3 folder was refused if its marker had bytes](folder-marker-with-bytes.md)
- [A float or a `--null` value was refused as disagreeing with its own folder](folder-spelt-otherwise.md)
- [Both listings left out objects](folders-out-of-order-hide-objects.md)
- [Gateways' dictionary images outlived a withdrawal](foreseen-image-outlives-withdrawal.md)
- [A format outweighed the signs against it](format-outweighed-the-delimiter.md)
- [With `data/` and `run/` away, a second history was founded](founded-again-without-run.md)
- [Erased hosts that ran again during `reset-catalog` founded a second, empty history](founded-again.md)
- [A `RANGE` frame of days was wrong for an infinite date](frame-of-infinite-dates.md)
- [One full disk failed everybody's scans after an upgrade](full-disk-failed-scans-after-upgrade.md)
- [One analyst's advisory locks shut everybody out of a gateway](full-lock-table.md)
- [A function that ran outside an executor read two epochs](function-read-two-epochs.md)
- [After a drop and an addition, a function gave one column under another's name](function-shifts-columns-after-a-drop.md)
- [An analyst's function was given labels that only the withdrawn had](function-was-given-withdrawn-labels.md)
- [A gateway's folder from another cluster skipped purges](gateway-of-another-cluster-skips-purges.md)
- [Clean-up deleted an open transaction's files while its gateway had no record yet](gateway-without-a-pin-record.md)
- [`purged` was true while gateways' files held a withdrawn participant's shared rows](gateways-kept-shared-rows.md)
- [The id 1.000 withdrew participant 1](grouped-id-withdrew-another.md)
- [A batch with more varied labels filled memory and disks with cells](groups-multiplied-by-a-batch.md)
- [A guest is refused a cohort across two tables of text ids](guest-refused-a-cohort-across-text-ids.md)
- [A guest's top rows were the first in the alphabet](guests-top-was-alphabetical.md)
- [Two half-connected nodes failed a load again and again](half-connected-builders-chosen-again.md)
- [A hash of `concat(...)` ignored a cast from text](hash-ignores-cast.md)
- [A column of UUIDs failed every withdrawal](hashes-failed-every-withdrawal.md)
- [`status` said healthy while a transaction's runs had one copy](healthy-mixed-two-versions.md)
- [`status` was healthy while only one node could answer for a shard](healthy-with-one-whole-holder.md)
- [`status --check` succeeded while the only PostgreSQL took no connections](healthy-with-postgres-paused.md)
- [`status` was healthy with too few witnesses](healthy-with-too-few-witnesses.md)
- [A purge could be held up for good in a healthy cluster](held-up-purge-was-healthy.md)
- [A hidden folder was loaded if its name had `=`](hidden-partition-loaded.md)
- [One hung disk stopped a rewrite for good, and every load behind it](hung-disk-stops-builds.md)
- [A hung disk kept the threads of writes, spills and builds for good](hung-disk-takes-threads.md)
- [One hung disk held up every statement in shares](hung-merger-stops-shares.md)
- [A disk whose syncs hung, while its reads worked, was never given up](hung-syncs-never-noticed.md)
- [Open slices left an idle node no memory for small statements](idle-caches-refuse-statements.md)
- [Idle connections kept their buffers](idle-connections-kept-their-buffers.md)
- [An idle session kept a withdrawn participant's id on the gateway's disk](idle-session-keeps-image.md)
- [`withdraw --file` skipped ids above a header line](ids-above-header-skipped.md)
- [A transaction with an imported snapshot read another epoch than its exporter](imported-snapshot-read-another-epoch.md)
- [An index on a shared table could hold up the purge for good](index-held-up-the-purge.md)
- [`infer` gave `decimal(38,18)` a type that can't hold its values](infer-copies-wide-decimals.md)
- [`infer` merged the codes `2.1` and `2.10`](infer-merges-category-codes.md)
- [`infer` took a text column's `1,2` as proof of a decimal comma](infer-takes-proof-from-text.md)
- [`infer` wrote a schema under which its file didn't load](inferred-level-lacked-its-zone.md)
- [An interrupted `recover` later undid acknowledged batches](interrupted-recover-undoes-batches.md)
- [A `rekey` that was killed in its second run could not go on](interrupted-rekey.md)
- [A job's own folder overruled the partition that it linked to](jobs-folder-overrules-a-link.md)
- [A join missed a partition that another session was refreshing](join-missed-a-refreshed-partition.md)
- [A join on `a.n = b.n + 1` tested every pair of a participant's rows](join-on-next-number.md)
- [A join to a code list dropped its matches](join-to-code-list-dropped-matches.md)
- [Joined ids that have spaces withdrew nobody](joined-ids-with-spaces.md)
- [Ids that were joined withdrew nobody](joined-ids-withdrew-nobody.md)
- [One `backup --keep 2` can delete every earlier backup](keep-counted-its-own-backup.md)
- [`backup --keep` left manifests that held the withdrawn](keep-left-manifests.md)
- [`backup --keep 1` spared an earlier release's backup that held removed facts](keep-spared-an-earlier-releases-backup.md)
- [After DROP ATTRIBUTE, a join to a saved cohort gave one group as three](kept-cohort-altered-type.md)
- [A saved cohort kept dates that JSON_VALUE read under another DateStyle](kept-cohort-json-settings.md)
- [A kept cohort served a session in another time zone](kept-cohort-of-another-time-zone.md)
- [A saved cohort kept XML that was made under another time zone](kept-cohort-xml-settings.md)
- [A function that first ran on a small cohort failed once it had grown](kept-plan-met-a-grown-cohort.md)
- [A join failed with 40001 once an own table had gained a repeated key](kept-plan-met-repeated-keys.md)
- [After `restore --rights cluster`, a policy tested another column](kept-policy-tests-another-column.md)
- [Over a self-join, one side's keys were dropped](keys-of-the-tested-side-dropped.md)
- [A statement that waits for its gateway reads a withdrawn participant's shared rows](lagging-gateway-gives-shared-rows.md)
- [A gateway that was behind read a shared cohort that had been replaced](lagging-gateway-read-a-replaced-cohort.md)
- [A large dictionary could give a wrong label until its turn came](large-dictionary-read-unchecked.md)
- [One statement could subtract its way to one person](large-figures-differ-by-one-person.md)
- [Whole 32-bit floats past 2^24 were taken as exact](large-floats-taken-as-exact.md)
- [A withdrawal from a large shared table needs free space](large-share-on-full-disks.md)
- [A code for NULL cast doubt only from the first rows](late-code-casts-no-doubt.md)
- [A paused writer committed deleted files into a catalog that had gone back, and no table could be read again](late-commit-into-an-old-catalog.md)
- [Disks that were mounted late, after `reset-catalog`, founded a new cluster, and clean-up deleted every fact](late-disks-found-a-new-cluster.md)
- [A cluster whose witnesses started before their disks were mounted stayed down](late-disks-never-recover.md)
- [A skipped column, or a neighbour's date, cast doubt only from the first rows](late-neighbour-casts-no-doubt.md)
- [A later exchange made `ntile`'s tiles unequal](later-exchange-redrew-the-tiles.md)
- [A table that was created later accepted people who had withdrawn from everything](later-table-took-the-withdrawn.md)
- [Every replicate of a LATERAL sample was the same](lateral-sample-drawn-once.md)
- [Two totals of one subquery read different rows](lateral-totals-read-different-copies.md)
- [A refused login wrote the site's `ldapbindpasswd` into the gateway's log](ldap-bind-password-logged.md)
- [A leading controller that reached no node kept its office](leader-reaches-no-node.md)
- [A leader that reached three nodes, but too few witnesses, kept its office](leader-without-a-quorum.md)
- [A killed loader kept its table locked for up to 640 seconds](lease-doubles-after-a-cut.md)
- [After `group leave`, a prepared statement with a fetch size read every row](leaver-reads-by-fetch-size.md)
- [After `group leave`, a view of the leaver's own still reads a colleague's public view](leaver-reads-by-own-view.md)
- [Leaving a group could widen an analyst's rights in silence](leaving-a-group-widens-in-silence.md)
- [A leftover record on a second disk made the cluster serve an older epoch](leftover-witness-record.md)
- [`LIMIT`, lists and `any_value` ignored the further keys of a sorted subquery](limit-ignores-sorted-subquery.md)
- [A sorted view's further keys were lost behind a second view](limit-over-a-filtered-sorted-view.md)
- [A list of ids that was named twice was refused](list-named-twice.md)
- [`withdraw --file` trimmed text ids that `load` kept with spaces](listed-ids-trimmed.md)
- [Any load cost a table its first round of cuboids](load-lost-the-first-round.md)
- [While a batch loaded, statements that fitted failed with 53200](load-refuses-statements.md)
- [A loader takes several times the size of a file's labels](loader-outside-the-account.md)
- [A long `group join` was refused by the removal of any user](long-join-yields-to-any-removal.md)
- [`drop` failed on full disks once the list of the withdrawn was long](long-list-on-full-disks.md)
- [A participant's list of some hundreds of codes fails with 08006](long-lists-drop-the-connection.md)
- [A root that outgrew its block could not be written on full disks](long-root-on-full-disks.md)
- [One withdrawal of very many ids needs free space](long-withdrawal-on-full-disks.md)
- [A look-up lost a sorted view's order](look-up-lost-a-sorted-views-order.md)
- [A look-up beside a self-join took the other visit's key](look-up-took-the-other-visits-key.md)
- [A look-up by participant lost a sorted subquery's order](lookup-loses-order.md)
- [A look-up for a list's rows lost its own ORDER BY](lookup-loses-own-order.md)
- [With one of three large racks down, nothing committed for ten minutes](lost-rack-stopped-every-change.md)
- [One flipped bit in a Parquet footer dropped rows](low-count-dropped-parquet-rows.md)
- [A page that changed after it was verified could reach an answer](mapped-pages-trusted.md)
- [A joined file's byte-order mark became part of an id](mark-of-a-joined-file.md)
- [A plan kept its masks after `RESET ROLE`](masks-outlive-set-role.md)
- [`min` and `max` are refused over some 12 million live labels](max-of-millions-of-labels.md)
- [`avg` of intervals answered where PostgreSQL fails](mean-of-intervals-passed-their-range.md)
- [A median's guide narrowed the next aggregate](median-guides-the-next-aggregate.md)
- [A member of 127 groups couldn't be removed](member-of-127-groups.md)
- [`status` was healthy although the members' certificates had 29 days left](members-certificates-unseen.md)
- [Anyone on the network could read the metrics](metrics-open-to-all.md)
- [A correction with a misspelt key removed the facts whose key is NULL](missing-key-replaced-null-facts.md)
- [Four readers lost the order that decides their ties](more-lost-tie-breakers.md)
- [A part that is run on another machine stalls its batch](moved-part-stalls-batch.md)
- [A date in a negative year was loaded as that year AD](negative-year-loses-sign.md)
- [`LEAST`, `NULLIF` and `COALESCE` nested 8 to 10 deep were refused](nested-least-multiplies.md)
- [A new backup folder, an export's name and the keys that `rekey` saves were not synced](new-names-are-not-synced.md)
- [`node add` advised `node remove`](node-add-advises-removal.md)
- [`node add`, `drain` and `remove` could wait for ever, and `remove` too briefly](node-commands-waited-for-ever.md)
- [`node remove` failed a running backup](node-remove-fails-a-backup.md)
- [Removing three nodes hung a load, which kept its table's lock](node-remove-hung-a-load.md)
- [`infer` took a column of only `NO` for a boolean](norway-inferred-as-false.md)
- [`ntile(column)` was NULL for a partition whose first argument was NULL](ntile-of-null.md)
- [A code for NULL cast no doubt on a format](null-code-cast-no-doubt.md)
- [A code for NULL overruled the declared format](null-code-overruled-a-format.md)
- [A date that means NULL matched no instant](null-date-missed-instants.md)
- [`--null` missed a date that was written another way](null-date-spelt-otherwise.md)
- [`--null` was ignored for Parquet text and dates](null-ignored-in-parquet.md)
- [`--null 00000000` made every zero NULL](null-of-zeros-erases-zeros.md)
- [`--null` erased another number in Parquet](null-option-erased-a-parquet-number.md)
- [`--null` erased a real value that looked like it](null-option-ignored-the-format.md)
- [An object was read in place of the folder of its name](object-stood-for-its-folder.md)
- [An old batch was repeated with corrected options, and kept its wrong values](old-batch-repeated-with-options.md)
- [A repeated load lost facts to a condition from before it](old-condition-takes-a-later-load.md)
- [An earlier cluster's mark blocks a new cluster](old-mark-blocks-a-new-cluster.md)
- [A partition that 0.4.0 loaded from inside loaded again](old-partition-loaded-twice.md)
- [A command that was held up before it queued undid a later one](older-command-had-no-place.md)
- [Two disks of a node that were one folder spoiled each other's files](one-folder-as-two-disks.md)
- [A node at a dead node's address counted as two copies](one-node-counted-as-two.md)
- [One product past 64 bits had a statement's other arithmetic refused](one-overflow-refuses-all-arithmetic.md)
- [`withdraw --only` deleted a participant from other studies' cohorts](only-emptied-other-cohorts.md)
- [Open cursors and prepared statements went on reading what a group had given](open-reads-outlive-group-leave.md)
- [`substr(code, 1, days)` fails for a fact that PostgreSQL would have filtered out](option-from-a-column.md)
- [Orders were lost behind constant keys, lateral columns and lists](orders-lost-behind-constant-keys-and-lists.md)
- [An ordinary table showed its readers what their rights hide](ordinary-tables-showed-hidden-facts.md)
- [A withdrawal deletes a shared row that holds the id's number with another meaning](other-number-taken-for-an-id.md)
- [A withdrawal deleted rows by a column that only once held ids](overlapping-writes-of-ids.md)
- [A test of pacing fails on a busy machine](pace-test-missed-the-ticks.md)
- [`(id, upper(code)) NOT IN` a cohort exhausted the gateway](pair-not-in-a-cohort-exhausted-the-gateway.md)
- [A restricted analyst got hidden rows through a colleague's function in a parallel worker](parallel-worker-passed-a-policy.md)
- [A parallel worker read an epoch of its own, unaudited](parallel-worker-read-its-own-epoch.md)
- [A parent answered without a child that the gateway couldn't make or attach](parent-answered-without-a-child.md)
- [A gateway answered without a partition, or ran a replaced trigger](parents-missed-their-partitions.md)
- [In Parquet's strings, `12.000` loaded as 12 beside another column's `1.234,50`](parquet-text-beside-commas.md)
- [A `BEGIN ATOMIC` function of `SELECT *` failed after a column was dropped](parsed-function-failed-after-a-drop.md)
- [A partition counted only if the argument spelt it](partition-unseen-from-inside.md)
- [Grouping in passes or shares took quadratic time](passes-crowded-a-hash-table.md)
- [A passing read error set sound files aside for good](passing-read-errors.md)
- [Passwords went to gateways that nobody had verified](password-sent-to-an-impostor.md)
- [An id with a stray comma or quotes withdrew nobody](pasted-id-withdrew-nobody.md)
- [A `drop` that had lost its turn deleted a later batch](paused-drop-deletes-a-later-batch.md)
- [A paused gateway stalled other gateways' joins to saved cohorts](paused-gateway-stalls-cohorts.md)
- [A paused `grant` tried again, and undid a later `revoke`](paused-grant-undoes-a-later-revoke.md)
- [While joins borrowed slices, a paused node held up every statement](paused-lender-holds-threads.md)
- [A transaction lost its files after its gateway had lost the catalog for 12 s](pin-used-before-recorded.md)
- [`group leave` lifted the group's policy before it ended the membership](policy-lifted-before-membership.md)
- [A policy showed other rows once its table was made again with a level of another type](policy-on-a-retyped-level.md)
- [A policy that was replaced beside another change gave answers under both](policy-replaced-in-two-steps.md)
- [A purge on nearly full disks never ended if a release had a frozen copy](purge-beside-frozen-copy.md)
- [`status` blamed a client for a purge that none held up](purge-blamed-on-a-transaction.md)
- [`purged` was true while an index or extended statistics on a shared table held withdrawn values](purge-missed-indexes-of-shares.md)
- [One node's hung reads held up a table's changes for a minute](purge-waits-for-a-hung-read.md)
- [`purged` is true while a gateway that was paused keeps a withdrawn id](purged-after-paused-gateway.md)
- [`purged` was true while the controller had yet to read a version](purged-before-any-version.md)
- [`purged` was true while a node that `recover` had forgotten kept the facts](purged-beside-a-forgotten-node.md)
- [`purged` was true while a shared table that was set aside had the withdrawn](purged-beside-a-set-aside-table.md)
- [`purged` while a slow write held the withdrawn](purged-during-a-slow-write.md)
- [`withdraw --file` missed a quoted id that followed a space](quoted-id-after-a-space.md)
- [Quotes in a skipped column hid rows](quotes-in-a-skipped-column-hide-rows.md)
- [Comments loaded as facts](comments-loaded-as-facts.md)
- [random() in a LEFT JOIN's ON was drawn for each row, not each pair](random-in-a-join-condition.md)
- [One failed `access` at a gateway's start replaced its database](read-error-replaces-database.md)
- [A reader's open transaction held up `group remove`](reader-holds-up-group-remove.md)
- [A recoded column was taken for the mark of a match](recoded-column-taken-for-a-match.md)
- [Planning tripled at each subquery that recoded a column](recoded-column-triples-at-each-step.md)
- [An extract over an exchange repeated some rows and lost others](recompiled-exchange-repeats-rows.md)
- [`recover` could not go on once every node was put back from a snapshot](recover-finds-no-state.md)
- [`recover` with an older `cluster.toml` took running witnesses for silent, and lost acknowledged batches](recover-from-a-stale-configuration.md)
- [A gateway that missed a recovery ordered `SELECT *` differently](recover-left-columns-in-old-order.md)
- [After `recover`, gateways kept the columns and tables of the lost versions](recover-left-old-columns.md)
- [After `recover`, a new table or column inherited the grants of a lost one](recover-passed-on-grants.md)
- [`recover` failed if a controller committed a layout meanwhile](recover-races-a-controller.md)
- [`recover` undid revocations that a gateway had seen](recover-silent-on-rights.md)
- [`recover` takes a `drop` that never committed](recover-takes-a-drop-that-never-committed.md)
- [`recover` went on from a state that was never committed](recover-takes-an-uncommitted-state.md)
- [`recover` gave up at the state of its own first try](recover-trips-on-its-own-try.md)
- [`recover` found nothing to recover in a state whose files were gone](recover-trusts-a-state-without-files.md)
- [A standby's refresh brought back corrected facts for some seconds](refresh-revived-corrected-facts.md)
- [An analyst with no right could block every query on a table](refused-ddl-blocks-readers.md)
- [An id that only a refused part had was never purged](refused-part-outlives-withdrawal.md)
- [A site's file that PostgreSQL had refused kept it from its next start](refused-site-file-stops-a-restart.md)
- [`rekey --at-once` replaced no key after an unfinished rekey](rekey-at-once-keeps-keys.md)
- [`rekey` said that every live member refused the old certificates, while one accepted them](rekey-takes-silence-for-refusal.md)
- [One `release drop` also dropped a later release of that name](release-drop-runs-twice.md)
- [A release's drop made a backup skip the purge of labels](release-drop-spoilt-a-backups-purge.md)
- [A release of an earlier epoch showed a later table as empty](release-has-a-later-table.md)
- [On a standby, a release of an earlier epoch had other facts than that epoch had](release-of-a-standbys-epoch.md)
- [A release didn't say that it had changed when its empty table was dropped](release-of-an-empty-table.md)
- [Queries of `pg_class` failed, or gave wrong rows, if they compared `relkind` with a column](relkind-compared-with-a-column.md)
- [With a fetch size, a reloaded look-up table can fail a statement](reloaded-look-up-fails-a-fetch-size.md)
- [`node remove` deleted the last copies of an open transaction's files](removal-deletes-pinned-files.md)
- [`node remove` waits for an open transaction, for files that will never move](removal-waits-for-files-that-never-move.md)
- [`node remove` never finished for a local node whose disk is a mount point](remove-node-with-mounted-disk.md)
- [`node remove` of a dead node, from a whole copy of a local folder, is silent about the real disks](removed-from-a-copy.md)
- [`node remove` left a linked disk's facts, with no word](removed-node-on-a-linked-disk.md)
- [A removed user's views showed more than she could see](removed-user-passes-facts-on.md)
- [A new gateway or a restore lost a removed user's tables, or read a namesake's](removed-users-tables-were-lost.md)
- [Once a cluster had been recovered, a column renamed in SQL lost its views](rename-after-a-recovery.md)
- [An id in a renamed column, or before a colon, outlived its withdrawal](renamed-id-outlived-the-purge.md)
- [A padded list that had been used before withdrew nobody](repeated-list-missed-a-padded-id.md)
- [A repeated load put a dropped column's values into a later one of its name](repeated-load-filled-a-later-namesake.md)
- [A load that was repeated after a restore filled other columns](repeated-load-fills-another-column.md)
- [A load couldn't be repeated if a condition's level had a reused name or was dropped](repeated-load-refused-for-good.md)
- [Repeating a load after a restore brought back retracted facts](repeated-load-undoes-a-retraction.md)
- [A repeated load filled other columns if its file used their former names](repeated-load-used-former-names.md)
- [A restore that `recover` had given up was repeated, and gave no grant](repeated-restore-silent-on-grants.md)
- [Repeating the loads after a restore counted a corrected fact twice](replaced-correction-of-a-repeated-load.md)
- [A file that was replaced during its load gave rows that neither version had](replaced-file-with-the-same-stamp.md)
- [The labels of a replaced batch count towards a level's limit](replaced-labels-still-count.md)
- [A list that was uploaded again withdrew somebody else](replaced-list-cut-an-id.md)
- [The reserve claims the whole of a very small disk](reserve-claims-the-whole-disk.md)
- [A node wrote its reserve on another owner's disk](reserve-written-on-a-swapped-disk.md)
- [After the first nodes had been replaced, `reset-catalog` stopped every load for good](reset-catalog-after-nodes-were-replaced.md)
- [After `reset-catalog`, clean-up deleted a running backup's files](reset-catalog-drops-a-backups-pin.md)
- [After `reset-catalog`, clean-up deletes an open transaction's files](reset-catalog-drops-pins.md)
- [After `reset-catalog` on only some hosts, nothing gives the remedy](reset-on-some-hosts.md)
- [A table that was shared again with another column read as empty](reshared-table-reads-empty.md)
- [A file loaded twice if its partition's value was spelled otherwise](respelled-partition-loads-twice.md)
- [With one of five nodes down, `restart` stopped the cluster until an operator acted](restart-outruns-witnesses.md)
- [`restart` passed over a named member that was not running](restart-skips-named-member.md)
- [A restore repeated renames and drops on other columns](restore-alters-another-column.md)
- [A restore deleted shared rows of someone who had left only another study](restore-deletes-another-studys-shared-rows.md)
- [A restore that died after its tables never got its users back](restore-dies-before-its-users.md)
- [A restore dropped a column that only shared a name with a dropped one](restore-dropped-a-namesake.md)
- [A restore dropped a release that had been named again](restore-drops-a-release-named-again.md)
- [A restore forgot who withdrew from dropped tables](restore-forgets-dropped-tables.md)
- [Repeating the loads after a restore brought back a retracted batch](restore-frees-a-retracted-name.md)
- [A restore brought back a batch that the same cluster had retracted](restore-goes-by-commit-times.md)
- [A restore gave a group's grants to a group that had a member's name](restore-grants-to-a-namesake-group.md)
- [A restore left withdrawn participants in derived tables](restore-left-the-withdrawn-in-derived-tables.md)
- [A restore brought back somebody whose withdrawal had been interrupted and repeated](restore-misses-a-repeated-withdrawal.md)
- [A restore brought back someone who left after the table got ids of another type](restore-misses-a-retyped-withdrawal.md)
- [A restore took other backups, and other clusters, for its own earlier try](restore-mistakes-a-repeat.md)
- [A new cluster showed analysts those who had withdrawn since its backup](restore-opened-with-the-withdrawn.md)
- [A restore took facts from a release, after a column was dropped](restore-purged-a-releases-facts.md)
- [A restore refused a condition that the cluster had accepted](restore-refuses-an-accepted-condition.md)
- [A restore retracted a batch that was loaded after the retraction](restore-retracts-a-later-load.md)
- [A restore in place brought back a dropped release](restore-revives-a-release.md)
- [A restore brought back a batch that had been loaded again and then retracted](restore-revives-a-reloaded-batch.md)
- [A restore showed a column under a name that had last meant another](restore-revives-a-stale-rename.md)
- [A restore brought back the facts that `--replace-by` had corrected](restore-revives-corrected-facts.md)
- [A restore brought back a dropped consent table, and its policy showed those who had since refused](restore-revives-dropped-consent.md)
- [A restore skipped a column's rename, or ended on the older of two](restore-skipped-a-rename.md)
- [A restore spread `withdraw --only` to tables that the person never left](restore-spreads-a-confined-withdrawal.md)
- [A restore retracted a live batch because a trial table had retracted one like it](restore-trusts-a-namesake.md)
- [A restore applied `retract --where` to batches that were loaded after it](restored-condition-takes-later-loads.md)
- [A restore gave no grant on an earlier release's table that had been empty](restored-empty-table-loses-grants.md)
- [A restore repeated `IS NULL` on a column that the backup lacked, and emptied the table](restored-null-test-empties-table.md)
- [A restored policy tested another column](restored-policy-tests-another-column.md)
- [Restores kept being refused over corrections](restores-refused-over-corrections.md)
- [Labels of a retracted batch counted for good](retracted-labels-count.md)
- [Retracting a batch that a release keeps used up the room of nearly full disks](retraction-beside-release.md)
- [A condition that matched nothing yet did not wait for the load ahead of it](retraction-passed-an-earlier-load.md)
- [A command that was cut off for 512 versions committed again](retraction-repeats-after-512-versions.md)
- [One `retract --where` committed twice, and deleted a later batch](retraction-runs-twice.md)
- [A `retract --where` removed the facts of a load that began after it](retraction-takes-a-later-load.md)
- [An `alter` that committed twice took back a later one](retried-alter-undoes-a-later-one.md)
- [A `create` or `release create` that committed twice undid a drop](retried-create-revives-what-was-dropped.md)
- [A load that tried again lost its place, and overwrote a later correction](retried-load-undoes-a-later-correction.md)
- [A rack that returned left a quarter of the slices with two copies in one rack](returning-rack-left-two-copies-in-one.md)
- [A user whom a restore brings back lacks colleagues' grants on some gateways](returning-user-lacks-grants.md)
- [A table made again with text ids readmitted the withdrawn](retyped-entity-readmitted-the-withdrawn.md)
- [A withdrawal misses the backups and cohorts of a table that changed its name and type of id](retyped-table-leaves-its-past.md)
- [The withdrawn `000123` is accepted as `123`](retyped-table-readmits-a-padded-id.md)
- [A catalog that went back gave a change's id again, and one part's rows got another's labels](reused-change-id.md)
- [`recover` undid a revocation of which no copy is left](revocation-with-no-copy-left.md)
- [A `revoke` succeeded and was lost, if the catalog went back while it ran](revoke-lost-with-the-catalog.md)
- [Clean-up deleted pinned files after etcd revoked every lease](revoked-leases-lose-pins.md)
- [Clean-up deleted the files of a gateway that was paused as etcd revoked every lease](revoked-pin-of-a-paused-gateway.md)
- [Quick changes of rights used up a full disk's reserve, and `withdraw` failed](rights-use-up-the-reserve.md)
- [One `ROLLUP` revealed a masked participant's value](rollup-revealed-a-masked-cell.md)
- [A total tells whether a small group was left out](rollup-tells-of-a-left-out-group.md)
- [Ids that SAS rounded loaded as exact](rounded-ids-taken-as-exact.md)
- [`load` dropped rows above a fuller header as a title](rows-above-header-skipped.md)
- [A run that was overwritten with another sound run reached answers and withdrawals](run-under-another-name.md)
- [An object with the same bytes was refused as changed](same-bytes-taken-for-a-change.md)
- [`ORDER BY md5(id) LIMIT n` failed with 42P22 for a text id](sample-by-md5-of-text.md)
- [A site's sampled logging puts shared rows and password verifiers in the log](sampled-statements-logged.md)
- [Saving a cohort replaced other work unasked](saved-cohort-replaced-a-shared-table.md)
- [A saved cohort's file had no checksum](saved-cohort-unchecked.md)
- [A scrolling cursor that fell back repeated and lost rows](scrolled-cursor-repeats-and-loses-rows.md)
- [A search copies stored labels into the audit log](search-copies-labels-to-the-audit-log.md)
- [A second header loads from Parquet](second-header-in-parquet.md)
- [Over a self-join, a second subquery read the other side's column](second-subquery-read-the-other-side.md)
- [A scan that started again could count a slice twice](second-try-counts-a-slice-twice.md)
- [A node that was short of memory ended with "Broken promise"](second-try-crashes-a-node.md)
- [Excel's `sep=,` line was refused as data](sep-line-taken-for-data.md)
- [A gateway ignored a revocation whose serial had been given out before](serial-given-twice.md)
- [A gateway's half-deleted database outlived `purged`](set-aside-database-outlives-the-purge.md)
- [A cohort lost people after a batch was retracted and purged](sets-outlived-a-marked-run.md)
- [`withdraw 101,102,103` erased participant 101102103](several-ids-read-as-one.md)
- [A share or unshare that had returned was undone if the catalog was lost](share-lost-with-the-catalog.md)
- [`share` took another entity's ids by their column's name](share-went-by-a-name.md)
- [A shared column that was named as an entity kept the withdrawn](shared-ids-of-a-later-entity.md)
- [Shared rows left before their audit record was synced](shared-rows-left-before-their-record.md)
- [`shellcube.share` dropped a column's collation](shared-table-lost-collation.md)
- [A shared view vanished when its table was dropped and made again beside a reader](shared-view-lost-with-its-table.md)
- [A shared view read another column, or couldn't be made](shared-view-read-another-column.md)
- [Shares had no merger after one node died, or on an empty table](shares-lack-mergers.md)
- [Sharing over 4 MiB stopped every change of rights](shares-past-4-mib.md)
- [Short chains of `NULLIF` or `COALESCE` were refused on large tables](short-chains-of-choices-refused.md)
- [One "503 SlowDown" failed the load of a short object](short-read-not-retried.md)
- [One node that answered but couldn't build made every load fail](sick-builder-fails-loads.md)
- [With learned cuboids, one node that couldn't build failed every withdrawal](sick-builder-of-cuboids.md)
- [A site's `shared_preload_libraries` unloaded the extension](site-libraries-replaced-the-extension.md)
- [A site's rule could admit the administrator without the password](site-rule-admits-administrator.md)
- [A site's settings stopped the gateway's own work, or changed shared values](site-settings-reached-the-gateway.md)
- [One bound or code ended a skipped column's doubt](skipped-column-loses-its-doubt.md)
- [The end of a slot was taken for an offset](slot-read-as-an-offset.md)
- [A load sent its facts twice because builders were slow](slow-builders-made-every-part-feed-again.md)
- [`status` called live members down](slow-member-called-down.md)
- [A restored etcd snapshot could revive a change whose files were deleted](snapshot-revives-a-change.md)
- [A sorted list lost its order to look-ups of its facts](sorted-list-lost-its-order.md)
- [After a split, extracts left out whole participants](split-loses-rows-of-extracts.md)
- [A late write of a process's pins stopped clean-up and the purge until the next commit](stale-pins-stop-the-purge.md)
- [After a power cut, a gateway didn't start if PostgreSQL's old process id was in use](stale-postmaster-pid.md)
- [A view of a function missed a change of its columns](stale-view-of-a-function.md)
- [A stalled `user add` brought back a removed user](stalled-command-undid-user-remove.md)
- [A stalled `user confirm` confirmed a later recovery's rights](stalled-confirm-meets-a-recovery.md)
- [A load whose store doesn't answer holds up its table's withdrawals](stalled-listing-holds-the-table.md)
- [A restore said that it withdrew a retyped id, and kept the facts](standby-keeps-a-retyped-id.md)
- [A refreshed standby kept the users that its source had removed](standby-keeps-removed-users.md)
- [A refreshed standby deletes a table that its source has shared again](standby-lost-a-reshared-table.md)
- [A refreshed standby keeps policies that its source no longer has](standby-piled-up-policies.md)
- [All three copies of the state could be on one machine](state-on-one-machine.md)
- [A statement moved to a newer layout halfway](statement-mixes-layouts.md)
- [A statement read the column that used to have the name](statement-read-a-column-by-its-old-name.md)
- [On full disks, single withdrawals could fail after a long one](states-pile-up-on-full-disks.md)
- [A gateway that was behind showed a withdrawn id in `pg_stats`](statistics-showed-a-withdrawn-id.md)
- [`status` counted facts that had been removed](status-counted-removed-facts.md)
- [Stopping a process's network could wait for ever](stop-misses-a-new-connection.md)
- [A request that was stopped while it was copied leaked for good](stopped-request-leaks-memory.md)
- [A store ended its listing early, and the load believed it](store-ends-a-listing-early.md)
- [Held cursors, and cursors over functions, gave facts after `revoke`](stored-cursors-outlive-revoke.md)
- [An analyst's stored row made a widened column unreadable](stored-row-blocks-widening.md)
- [A stretch of a measure was read through a pointer before its buffer](stretch-pointed-before-its-buffer.md)
- [One node that couldn't call the others failed every statement in shares](stuck-merger-fails-shares.md)
- [Suspicion of nodes fed itself, until nearly all statements failed](suspicion-fed-itself.md)
- [A running node wiped another owner's disk that appeared at its path](swapped-disk-is-wiped.md)
- [A table whose name began with "dropped table " vanished when another was dropped](table-named-as-set-aside.md)
- [`shellcube.tables` counted facts that were only marked as erased](tables-counts-marked-facts.md)
- [A restore forgot a withdrawal if tables had changed their type of id one by one](tables-retyped-one-by-one.md)
- [A cube gave NULL for a sum of doubles when another cell held a NaN](tail-read-as-nulls.md)
- [One test's cluster took the ports of another's](test-takes-a-stopped-clusters-ports.md)
- [Three exchanges hashed one key differently](three-exchanges-hashed-a-key-differently.md)
- [`--timeout` was waited twice](timeout-counted-twice.md)
- [A top by `round(aggregate, (correlated subquery))` gave the wrong groups](top-by-correlated-scale.md)
- [A top-N by a long CASE spun for ever in the gateway](top-spins-on-infinite-estimate.md)
- [A torn line of an audit log swallowed the next record](torn-audit-line.md)
- [A total from another `SELECT` reveals a masked cell](total-from-another-select.md)
- [A trigger that joined facts to its transition table failed with XX000](transition-table-not-found.md)
- [A trial's withdrawal deleted real participants from restored cohorts](trial-takes-shared-rows.md)
- [A spreadsheet's dash for 0 was NULL once it was trimmed](trimmed-dash-for-zero.md)
- [After TRUNCATE, a join still used the gateway's kept copy](truncate-left-a-kept-cohort.md)
- [`2.500` loaded as 2.50 beside `2.500,75`](two-decimal-marks-in-a-column.md)
- [A second `node add`, from another copy of the folder, takes the first one's names](two-node-adds.md)
- [Among commas, two quotes swallowed one row](two-quotes-swallow-a-row.md)
- [Two calls of `random()` gave the same number](two-random-calls-were-equal.md)
- [Undoing a correction that no backup has let a later condition take more facts](undone-correction-meets-a-condition.md)
- [A manifest that couldn't be examined counted as absent](unexamined-manifest-counts-as-absent.md)
- [A user without a grant could keep the planner busy until the gateway's memory was gone](ungranted-subquery-planned-for-ever.md)
- [A `UNION` after a `FULL JOIN` lost ids](union-after-a-full-join-lost-ids.md)
- [A `UNION ALL` dropped its branches' `ORDER BY`, and mixed the branches](union-all-loses-order.md)
- [A key that wasn't found replaced the facts that have NULL](unknown-key-replaces-null-facts.md)
- [`share` succeeded for a table that no gateway could make, and every `withdraw` then failed](unmakeable-share.md)
- [A correlated aggregate inside a user's unmarked function streamed its facts](unmarked-function-streams.md)
- [With text ids, a list's unmatched row failed with XX001](unmatched-list-row-with-text-ids.md)
- [A file loaded beside its packed copy](unpacked-copy-loaded-twice.md)
- [Clean-up deleted a pinned version whose state it couldn't read just then](unread-pin-taken-for-gone.md)
- [A witness's record that gave a read error was never written again](unreadable-record-never-mended.md)
- [A site file that could not be read counted as empty](unreadable-site-file.md)
- [`withdraw` exited 0 though a restore could bring the participant back](untold-backup.md)
- [A disk that was out of use counted as purged](unusable-disk-counted-as-purged.md)
- [`up` on a copy of the cluster folder threw out the running catalog members](up-on-a-copy-of-the-folder.md)
- [An upgraded standby couldn't be refreshed](upgraded-standby-cannot-be-refreshed.md)
- [`backup --to s3://...` wrote to a local folder](url-taken-for-a-folder.md)
- [A value that can't be sorted failed a statement that PostgreSQL answers](values-without-order.md)
- [An expression that began with a name such as `selected` read two epochs](variable-named-selected.md)
- [After `alter` added a column, older views streamed their facts](view-from-before-alter-streams.md)
- [A new gateway or a restore lost a materialized view of a dropped table](view-of-a-dropped-table-was-lost.md)
- [Two kinds of view failed after a change of columns](views-failed-after-a-change-of-columns.md)
- [A WITH query that calls random() was drawn again for each outer row](volatile-with-query-drawn-again.md)
- [Waits for an exchange, or for memory, had no bound of their own](waits-for-exchanges-and-memory-had-no-bound.md)
- [A slot that ended on the hour was still an offset](whole-hour-slot-read-as-an-offset.md)
- [Scans read the wrong rows, or spun, beside a wholly marked fragment](wholly-marked-fragment.md)
- [A few rows of very many large levels couldn't be read on small nodes](wide-levels-copied-whole.md)
- [A widened numeric passed under its old precision, and `export` garbled it](wide-numeric-under-an-old-precision.md)
- [`SELECT * ... LIMIT 5` of a wide table failed with 53200](wide-run-copied-whole.md)
- [A widened view with `GROUPING()` could not be shared again](widened-grouping-could-not-be-shared.md)
- [Widening a column changed a view's answer](widening-changed-a-views-answer.md)
- [An `alter` that renamed and widened ended brief readers' sessions](widening-ended-short-readers.md)
- [Widening a column failed an open cursor](widening-failed-a-cursor.md)
- [A widening garbled rows that were already values](widening-garbled-held-rows.md)
- [A widening ran an analyst's function in the gateway's own session](widening-ran-an-analysts-function.md)
- [A window over partly correlated rows covered everybody](window-across-correlated-rows.md)
- [A chain of WITH queries doubled the backend's memory at each link](with-chain-doubled-memory.md)
- [`withdraw` missed a table that was made while it waited](withdraw-missed-a-new-table.md)
- [`withdraw --file` refused a folder](withdraw-refused-a-folder.md)
- [On nearly full disks, a purge doesn't end behind a retracted batch that a release keeps](withdrawal-behind-kept-batch.md)
- [A withdrawal deleted other people's rows from a shared cohort](withdrawal-deleted-others-shared-rows.md)
- [A withdrawal missed shared ids inside arrays, JSON, XML, `tsvector` and `bytea`, and in some uuids](withdrawal-missed-ids-inside-values.md)
- [A withdrawal missed shared ids of type `char(n)`, `real` or `double precision`](withdrawal-missed-shared-ids.md)
- [A withdrawal misses a shared text id that no value spells out](withdrawal-misses-hidden-text-ids.md)
- [A withdrawal missed a shared id that lay within a range](withdrawal-misses-ids-in-ranges.md)
- [A withdrawal from a large shared table stopped every analyst](withdrawal-stalled-every-analyst.md)
- [A witness that was killed while it wrote its record later counted that as synced](witness-counts-an-unsynced-record.md)
- [A commit that waited didn't name the witness whose disks had failed](witness-without-a-disk-not-named.md)
- [Witnesses stay on the first machine or rack as a cluster grows](witnesses-stay-on-first-machine.md)
- [Ids inside other text withdrew nobody](wrapped-ids-withdrew-nobody.md)
- [A transaction that had filled a new table held up the purge, and was not named](writer-held-up-the-purge-unnamed.md)
- [`query_to_xml` and a domain's check read two epochs in one statement of a `DO` block](xml-and-domains-read-two-epochs.md)
