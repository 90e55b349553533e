# Are the tests that 0.5 changed as strict as before?

The redesigns altered or deleted tests in some 90 files. Somebody who wrote none of the changes read their diff from 0.4.1, and asked of each lost check whether its subject is gone by design, or is still checked as strictly.
No seed or step count had changed. Smaller workloads are named below.

## What no longer holds

- **An id that was once barred by mistake passes for known.** After `withdraw --allow-unknown 'A1,'`, or the same under 0.4.1, a plain `withdraw 'A1,'` exits 0 and leaves `A1`. Barring `A1` in one table likewise hides `A1 ` in another. 0.4.1 refused both, and two tests lost the step that showed it. Put back, both fail, so they aren't in the suite. [The design](unknown-ids.md) knows of this.
- **If `recover`'s final root reaches only one node, and that stays dead, the cluster waits.** The old test loaded a batch then. Put back with points, it waited for over three minutes, and `status` asked for that node, with no word of the recovery. A second `recover` freed it, and no row was lost. The case isn't in the suite.
- **Any `alter` of a column ends the transactions that hold the table,** even one that only adds. The old test asserted the opposite. This comes with [PostgreSQL's own DDL](gateway-ddl.md).
- **A `drop` or removal that stalls before its first connection can take a later load.** The old tests held it there, and the new ones hold it after its first read. Only [a clock](order-from-versions.md) could order those.

## Verdicts

| Tests | Verdict |
|---|---|
| forked_histories.py, table_life | Had been left on the old rule, with options that are gone. They now follow the exact restore, with the same seeds and weights. The first no longer leaves any fact in doubt |
| test_pending_erasure, test_restore_namesakes, the restores of test_changing_columns | Had been left too, and now follow it. The first loses its case with no entity and no cubes, which only a repeated retraction could set up |
| test_restore_removals, test_restore_renames | What was deleted tested the repeating of retractions, corrections and renames, which is gone by design. The withdrawn and dropped columns are still checked, before and after the purge |
| test_restore_erasures, test_restore_identity, test_restore_beside_an_old_release, test_standby_clock, test_corrections, test_one_reading | As strict: a retracted batch doesn't return without a refusal first. One test passed `--as-it-was` at once, and now checks the refusal too |
| test_releases, test_keep_after_a_purge | They pass `--as-it-was` at once. Their subjects are releases and `--keep`, whose checks stand |
| test_stored, test_backup_folder | Were weaker: `--adopt-folder` went to every release's folder, so nothing showed that 0.4's needs none. **Put back,** as is the refusal of a cluster that went back and passes no option |
| test_copy_moved_earlier, test_upgrade | The first now checks the refusal. The second passes `--adopt-folder` for every release, which test_stored makes up for |
| About 50 files that gained `--allow-unknown`, and tools/history | The option skips no search, and changes only what becomes of unknown ids. But it would hide a fault that made a known id look unknown. **Taken out again** in test_hung_disks, test_full_disks, test_sick_builder, test_swapped_files, test_pending_purge, and the lost files of test_learned_cuboids |
| test_backup, test_removals_told: `--except` | Needed, since the other table has the same ids |
| test_misread_removals, test_removals_told, test_files_as_written | The odd spellings are still refused, though the message no longer names the id that was meant. **Put back:** ids that resemble others are barred ahead, and take nobody. Two checks are lost, as above |
| test_forgotten_old_disk | No longer expected to fail, but it had stopped looking at the disk. **Put back:** the node holds the leaver's bytes while `purged` is false. It now also checks that they go |
| test_interrupted_recovery | More steps are covered than before, but one case is lost, as above |
| test_promised_recovery, now test_rival_histories | As strict, but for nodes that finish a recovery, which is gone by design. One test has 9 nodes for 18: with no juries, two nodes that aren't witnesses make its case |
| test_nodes_from_a_snapshot | The ranking is gone by design. One killed load for five is enough, since both rivals must now be listed, and the rows are checked too |
| test_lost_disks | The operator now chooses where a given-up history returns. The later assertions stand |
| promises_test.cc, quorum_test.cc | Votes are gone by design. recovery_test.cc checks restarts, stale orders and a second recovery |
| test_order_of_arrival | As strict from a command's first read on, with more clocks. See above for what comes before |
| test_rights, test_changing_columns, test_column_histories | Transactions and cursors no longer outlast an `alter`, as above. **Put back:** a direct call of a function of a row, after a drop, fails |
| test_widened_views | Views keep their types by design, so the tests of retyping go. **Put back,** to the new rule: views with `grouping()`, a statement that is planned during a widening, functions that read a view, copy or union, and rows in open cursors |
| test_kept_views | Other columns under dependents are refused by design. **Put back:** a view with fewer columns or more decimals, and a SQL function of a reordered view's rows |
| test_policies, test_rights_history, test_alerts | The first is stricter. `--lift-policies` keeps the second's model, and test_policies checks the default. The third only gains steps |
| The explorer's tests, test_models, test_workload, gather_test.cc, query_jobs_test.cc | They gain checks, or follow a renamed type or a changed menu |

## With one budget, and rows staged once

| Test | Change | Second reader |
|---|---|---|
| The simulator's referee | Seed 1150 moved a pinned, superseded state into memory on full disks, as nodes are meant to, and the referee counted only disks. It now counts a state that the node really has in memory | Fair. It doesn't see such a state being dropped later |
| `test_load_cut_off.py`, `test_moved_part.py` | A part survives losing two nodes, so they cut it off from all | No laxer |
| `test_a_load_that_loses_a_node_keeps_its_place` | A restart of every node no longer makes a load start again, so they are down as it begins to build | As strict |
| `test_work_outlasts_a_fill_that_fails` | It once read a materialized view while the gateway took up a withdrawal, and its session was ended. Probably each had waited for the other: it was not reproduced. Such a reader now gets 40001, which the test allows, though no stale count | Slightly laxer, and the cause is unconfirmed |
| `test_members_that_missed_a_move_of_the_catalog_are_named` | It could make the second move before any process had reached the catalog with the first. It now waits for a leader between them, and also runs a command with the earlier file, which used to take the record back | Every assertion stands, and the stale command makes it stricter. Only the new controller itself can report that it leads, so the wait is sound. But two moves with no leader between are no longer tried: the manual now rules them out |

## With doubted ids, teams, standbys and faster repair

Somebody who wrote none of these changes read each line that they took out of tests/ and tools/. No seed, workload or checker's limit was loosened.

| Tests | Change | Verdict |
|---|---|---|
| plans_test.cc, nine cases | They let 30 s pass for 20, since a lone node's shards waited 30 s | That was laxer, so the wait and the tests are as before again |
| `ARackThatRestartsCopiesNothing`, and the 600 s case of `NodesThatDoNotReturnWithTheirRackAreRepaired` | Gone, since a rack no longer waits ten minutes | Their successor is stricter: one copy of each shard, three racks, an even load, and nothing moved on return |
| `LastCopiesDoNotWaitForRacks` | No longer asserts that nothing more is copied after the rescues | Laxer about spare work only |
| test_saved_withdrawals | Typed ids under the entity's name, and ids united with a constant, are no longer expected to be deleted. Ids united with a count are doubted, and not hidden | By design. Those kinds are now checked to keep their rows and fail the withdrawal, which is as strict |
| test_shared_ids | Two withdrawals that succeeded must now fail and name the author's copy. Two tests drop such a copy first | Stricter. The checks of the shared tables stand |
| test_saved_faults, the upgrade | 2,997 facts for 3,000 | Stricter: it gains a withdrawal |
| `test_a_view_that_only_one_gateway_has_holds_up_nothing` | Moved to test_saved_local_dependents | Stricter, with renames. The view now stays and fails, where it was dropped |
| The explorer's cohorts, passwords and times | A refusal without the first gateway has become an answer | Stricter. The time zone is still read from the gateway that came back |
| forked_histories.py | A restore must also know of withdrawals that the folder was told of | Stricter |
| test_learned_cuboids, test_repartitioning, test_typed_ids, test_common_expressions, the cubes' unit tests, tools/history | They gain cases, or follow a changed signature | As strict |
| test_derived_rights, `test_a_withdrawal_reaches_it_and_its_files` | It labels a typed list before adding it to a table of ids | **Laxer by design.** Tried without the label, the withdrawn id is let back in and the column becomes doubted, so later withdrawals delete nothing there. A notice, `status` and a failing `withdraw` all say so |
| test_backup_to_s3 | Counts of transfers had to be exact, and in order. Up to a third more may now be repeats | Laxer: one reading of each file could give way to a second writing. Only nodes may carry files, as before |
| test_standby | A refresh must fetch under 32 files, where it was held to the backup's count, and health is waited for | Slightly laxer about work and timing. The answers, and an idle refresh that fetches nothing, are checked as before |

## Before the release

Another reader, who wrote none of the code, read these.

| Test | Change | Verdict |
|---|---|---|
| The judge of random statements | It called `North` for `north` wrong under a case-blind collation, since its way of listing a group's spellings was a syntax error after `GROUP BY DISTINCT` | As strict. It excuses only a spelling that PostgreSQL itself returns, as after any other `GROUP BY`. Its test now has that case, both ways |
| `InTheBackgroundALongerLogEarnsMore...` | It is new, and allowed a short log to drop nothing. Built with `-O1`, the one cuboid that such a log adds displaces another. It now allows as many drops as additions | **Laxer, but fair.** It would still fail if a short log dropped the cuboids that it doesn't use, which is its point. It no longer bounds how many are traded. No answer or promise depends on that |
| plans_test.cc, nine cases | They let 20 s pass again | Those lines are 0.4.1's once more |
| `AShortSilenceCopiesNothing` | A lone node is silent for 14 s, where it was 29 | As strict: each silence ends a second before its grace, which is 15 s for a node again. It no longer shows a lone node that leaves the ring and copies nothing, since that can't happen. A rack's case is unchanged |
| The harness's `watch`, in five files | A process has ended if its id is gone or belongs to a later process | As strict. Each call comes before the step that should end the process, and no limit changed |
| `RemovedByKey` | New | It tests the bitmap's reuse, and not the refresh that showed the bug |
| `test_the_upgrade_sets_aside_what_does_not_qualify` | A withdrawal must name exactly two columns, where it had to name one | Stricter. The second holds the id, and had been missed |
| test_stored, test_typed_ids, test_planner_passes | They gain 0.5.0's cluster, a session that holds up the purge, and a pass | Stricter. No assertion went |
| pacing_test.cc | Its helper ends any hurry, a builder is hurried with no deadline given, and a late loader is too | Stricter |
| `scripts/sanitize.sh` | The unit tests run in the quiet phase, half as many at once | The same tests and limits, under less load |
| `test_two_nodes_are_lost_as_they_pass_it_on` | It asks until a root is held, and only then injects the fault | As strict. The fault comes once, at the same point, and the extra answers are checked |
| `ACancelUnwindsEveryThread...` | Its four threads all start before any spins | As strict. Every thread must still unwind. Only the test's own cancel could be starved, since a real one comes from outside the work |

The judge's change has since had a second reader, who found it **as strict in its rule**. `GROUP BY DISTINCT` gets the excuse that a plain `GROUP BY` always had, and no other:
the answer must be right by value, and PostgreSQL must show both spellings in one column. The change had no test. One now checks that `1.00` passes for `1.0` there, and that `1.000` and `1.01` don't.

## Made strict again, and read at last

Somebody who wrote none of 0.5's changes went through what is called laxer above.

| Test | Now |
|---|---|
| `LastCopiesDoNotWaitForRacks` | The old line can't hold: by design a rescued shard also gets its third copy. **As strict:** the next round copies exactly the rescued shards, and the one after it nothing |
| `InTheBackgroundALongerLogEarnsMore...` | **Stricter.** While there is room, a short log drops nothing, even if it uses none of the cuboids. With a full budget it trades one at most |
| test_backup_to_s3 | Each command is judged alone: a backup only writes, its repetition and a restore only read, and each moves every file. The count is **exact again,** unless the command lasted the 3 s in which a node can be given up |
| test_standby | **Held to the backup's count again.** It may fetch twice that, since its two tables' files are alike and a backup keeps one. Health is still waited for, as after any other change |
| test_derived_rights | Left. The unlabelled list is a change of the product. `test_rows_that_may_be_theirs_are_neither_deleted_nor_passed_over` checks that such rows fail the withdrawal, by name, until they are labelled |
| `test_work_outlasts_a_fill_that_fails` | **Still laxer in one way.** In 0.4.1 the view kept the withdrawn row, and so was never in the way. It now must lose it, but a reader can get 40001 meanwhile. Only the product can end that |

These had no second reader. Their single commits are gone, so each was read as its whole difference from 0.4.1.

| Change | Verdict |
|---|---|
| byte_cost_test.cc, deleted | Fair. `ByteCost` and its parser went with it, and nothing names them. `BothEndsOfACopyAreCharged` checks the fixed price that took their place |
| The explorer's test_saved_cohorts.py | Stricter: with the first gateway dead, a cohort must be saved and read rightly, where a refusal was expected. The deleted test needed another table of that name on a spare gateway, which can no longer be |
| The cluster's test_saved_cohorts.py | It gains `--allow-unknown`, for 30 ids of which random facts may lack some. Its checks stand |
| The judge of random statements | It excuses more than 0.4.1's, and only a spelling: the answer must be right by value, and PostgreSQL must show both spellings in one column. A sum whose scale is that of one of its terms could so pass. Its test has both ways |
| test_random_statements.py, on a table with cubes | Stricter about answers, since it tries up to 400 seeds where it tried 40. Laxer about placement: one of those must read a mini-cube, where one of the 40 had to |

Not read: one commit, d9a94725, and the last tester's five fixes. Nothing that is left says which lines were theirs.

## A second reading of the tests that changed with the fixes

A model that wrote none of them read every older test that has changed since 332adb41, and ran nothing. None was deleted. All are as strict or stricter, but for these:

| Test | What it no longer catches |
|---|---|
| `test_a_refresh_fetches_what_is_new...` | "Under 32 files" became "at most twice the backup's count". A backup that wrote every slice again would pass. It should have both bounds |
| `AFeedWaitsForASlowBuilderThatIsTheLast` | Its faults are now ordered, so the slow builder is never given up before the other is found dead |
| `test_a_withdrawal_finds_the_ids`, for `UPDATE SET (p, n) = (SELECT ...)` | Its column is labelled beforehand, so it would pass if the tracer ignored that write |
| `test_a_functions_hashes_and_codes_are_named` | A function's hashes of an id used to fail the withdrawal. [They now stay](bugs/hashes-failed-every-withdrawal.md), and are only listed |
