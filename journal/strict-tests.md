# Tests that had been loosened

A reading of 0.4.0 against 0.3.1 found tests that had been loosened, or couldn't fail. A model that didn't change them has read each again.

| Test | Was | Now |
|---|---|---|
| test_extreme_tables.py | It checked `max` only after the purge | It checks before and after. It passes with `HAVING` too, after [a fix](bugs/replaced-labels-still-count.md) |
| test_late_disks.py | It might edit no record, and pass | It asserts that it edits each. It still forges the half-published version |
| test_unfinished_removals.py | Its search had no control | It first finds the label in a node's files |
| test_rights_of_another_history.py | One kind of lost edit, under a name that claimed more | All seven kinds, and the late gateway. While the catalog survives, nothing need be repeated. Otherwise nobody reads until the operator has [repeated the edits](whole-rights.md) |
| test_restore_namesakes.py | Its expectation was reversed | 0.3.1's is back, after [a fix](bugs/restore-retracts-a-later-load.md) |
| test_lost_disks.py | Seven witnesses must answer, where five did | Unchanged. With five, two empty disks and an old one [served an older epoch](witnesses.md), which the test beside it guards against |
| Expected failures | One wasn't strict, and seven took any failure or any assertion | Each is strict and names its failure, or collection fails. The first such run showed [a crash](bugs/second-try-crashes-a-node.md), whose cause led to [a wrong count](bugs/second-try-counts-a-slice-twice.md) |
| The judge of random statements | Where PostgreSQL's answer varied, it took any value | Each row and cell must be in one of PostgreSQL's runs, with a list's elements as a bag. It now refuses `GARBAGE` for a `string_agg`, and invented rows for a `LIMIT` |

The judge still has the excuses for errors that 0.4.0 added, though it has since gained [a large table](random-statements.md#041).

A test of time-outs failed about one run in a hundred on a crowded machine, since a statement was answered just after the nodes had been paused. `SIGSTOP` stops a
process only once one of its threads runs, so the harness now waits until all have stopped.

## A second reading of later changes

A model that wrote none of these changes compared each with 0.4.0's test.

| Test | Verdict |
|---|---|
| The explorer's comparisons | Loosened: they took the label Total with or without its quotes. Now only with them. figures.py was exact |
| forked_histories.py | Its model still asks the product in two places. One is which removed facts a repeated removal takes too: a correction could take any, and now only those with its keys. The other is which columns a restore has renamed, so one that repeats no rename passes. Two exact rules failed. "The last rename wins": in seed 4, of two histories' renames, the cluster's own did. "A sole rename with no clash is repeated": in seed 3, a standby restores its own older backup, and doesn't repeat a rename that had reached it in another's. Whether that is a bug is unsettled |
| table_life/life.py | As exact, but narrower. It restores only with `--corrected-facts restore`, and its corrections always have their keys. forked_histories.py has the default, and test_misread_removals.py the refusal of a missing key |
| test_one_reading.py | One case became a refusal, which test_doubted_readings.py asserts on the same input |
| test_corrections.py | Two refusals have other words. Both inputs are still refused, and so is a third |
| test_small_nodes.py | Stricter, but a strict expected failure that depends on a race can pass by chance |
| test_founded_again.py, test_state_copies.py, fuzz_test.cc | As strict: they follow a new mark and a new signature |
| test_order_of_lookups.py, test_tutorial.py, needs.py, test_nodes_from_a_snapshot.py, test_rights_of_another_history.py | They only gained cases |
| conftest.py, `pause`, test_long_lists_of_withdrawn.py | Stricter |
| The simulator | Its faults now end every lease, and lose the answer to every commit. The one-way cut from the catalog that this replaced is still among the other cuts. Only runs with a planted bug overlook other failures |
| test_extracts.py | `1e20` is exported now, so infinity takes its place among the refusals, and nine cases compare exact values |
| test_old_catalog.py, test_removal_past_pins.py | Stricter: they wait for what their sleeps assumed |
| test_passing_read_errors.py | It now knows that the scrub came, but stops the nodes at once, where they had up to 6 s more to delete a file |
| sanitize.sh | `WorkMemory` still runs, in the quiet phase |

## Luck

`free_port` gave a port of Linux's own range and let go of it, so any process could take it first. It now gives one from above that range, under a lock that lasts as
long as the process. test_lost_answers.py let a command have its answer before `SIGSTOP` was sure to have stopped it, and now waits. Both were found by reading, and
neither was seen to fail. A wrong guess: that the globs for stored states also match half-written files. Those have other names.

Left as they are, since the timing is the fault's: test_swapped_disk.py misses its moment, and passes, if it is over 300 ms late. Two tests expect a certain refusal from a
command with `--timeout` 1 or 2 (test_drop_without_its_list.py, test_lost_answers.py), which also bounds its first contact and its wait for a lock.

| Sleeps in | Verdict |
|---|---|
| test_keep_after_a_purge.py | It now waits for the backup's purge to be in the catalog |
| test_rights_commit.py | It now waits for the command to connect to the paused gateway |
| test_old_catalog.py, the lost commit | It now makes etcd write its database, and finds the key there |
| test_backup_under_way.py, test_cancelled_requests.py, test_load_faults.py, test_one_layout.py, test_partial_reset.py, test_pins_kept.py, test_pins_through_a_reset.py, test_pins_without_catalog.py, test_purged_shares.py, the rest of test_old_catalog.py, life.py | A fault's own moment or length |
| test_moved_part.py | The time for which two loaders of one part overlap. If it is too short, the test is only easier |
| test_controller.py, test_learned_cuboids.py, test_one_folder_twice.py, test_restore_namesakes.py | Time for something not to happen |
| harness.py, page.py, query_facts.py, test_gateway_files.py, test_small_nodes.py | The pace of a loop |

## A third reading

Another model, which wrote none of them, read the changes that followed.

| Test | Verdict |
|---|---|
| test_loader_memory.py | Narrower. The file and the 400 MB are the same, but the loader is now told that it has 800 MB. That is the manual's promise; the old test asked for more, and its case isn't claimed as mended. It also moved to the quiet phase, and gained a refusal |
| test_small_nodes.py | Its limit changed, from 64 to 48 MiB, so that it can't pass by chance. But the manual allows the program 16 MiB more, so a node that kept its promise would fail too. It can't show that the bug is gone. Whoever mends that must allow those 16 |
| test_dead_disk_without_roster.py | Reversed, with no fix: it asked for an answer, and now for the wait, its reason and its remedy. It rests on [the argument](bugs/dead-disk-without-roster.md) that no start is safe |
| test_lost_disks.py | As strict. `healthy` means no problems, and it overlooks only a held-up purge, which is a new one |
| forked_histories.py | Stricter in the refusals that it allows, and in which namesake a drop takes. It now asks the product a third thing, which corrections stay undone, but only among those that an earlier restore undid. With life.py, it never chooses `--doubtful-retractions ignore`; test_restore_removals.py does |
| test_restore_removals.py | One expected failure asked for exactly the moved fact. It now asks for a refusal, and for both choices' results, neither of which is that. The other became stricter |
| test_promised_recovery.py | Rewritten. With 18 nodes, the batch is now refused where it was acknowledged and undone. With 9 it is acknowledged, and must survive. Both now need the operator to repeat `recover` |
| test_long_lists_of_withdrawn.py | `large_share` has a `--timeout` of 60 s where it had 20, and its purge may wait for room. It checks much more of the result |
| test_open_bugs.py, in both folders | Each case has a passing successor. The capped stay lost its 2.2 million rows, and now counts requests instead. The silent store's withdrawal gained `--only`, since it shares its cluster |
| test_later_tables.py | The warning now needs `--only`. Without it, a new test requires that they are barred |
| test_small_counts.py | It expects less to be shown: no `median`, and no level with a 0. That is stricter on privacy, and a loss to guests |
| test_sql_shapes.py, test_edges_of_sql.py, test_log_disk.py, test_drop_without_its_list.py, disk_keeper_test.cc, the URLs, `user confirm` after restores | As strict: they follow new behaviour |
| test_partial_reset.py, test_lagging_shares.py, test_copy_moved_earlier.py | Stricter |
| The other expected failures that lost their marks | The same cases, or more |
| The judge of random statements | It lost the excuse for `INTERSECT`, and tries more plans and estimates. Only an error that PostgreSQL raises for the same statement is excused |

Three races were mended. test_order_of_arrival.py repeated a `release create` beside a load, and was seen to fail when the load won. It also resumed the catalog
before its commands were sure to have stopped. test_sick_builder.py asked `status` once, which leaves out a member that is slow to answer.

The test of time-outs failed again, for another reason. It paused every witness, so its watcher worked only while its half-second lease of the rights lasted. It now pauses one run's holders among seven nodes.

## A fourth reading

Another model, which wrote none of them, read these changes.

| Test | Verdict |
|---|---|
| The test of time-outs | As strict. Its limit and assertions are the same, and the statement must still be stuck. It no longer cancels while every node is paused |
| test_nodes_from_a_snapshot.py | It only gained cases and assertions |
| test_long_lists_of_withdrawn.py | Stricter. The first withdrawal has its 20 s again, and only the added one has 60. `large_share_taken_back` expected a refusal, and now a success and a purge |
| `QUIET_UNITS` | Every unit test still runs. One pattern excludes them from the busy phase and selects them in the quiet one, and CI runs both, also under each sanitizer |
| test_finished_by_postgres.py, test_kept_views.py, test_spent_reserve.py | An expected failure must now pass, on the same input |
| test_long_roots.py, test_lost_answers.py, test_promised_recovery.py, test_refused_site_files.py, test_written_files.py | The old cases are kept beside new ones |
| faulty_store.py, planted.cc | As strict: they follow a new request and a new signature |

The test of a half-published version, in test_old_catalog.py, failed once on a crowded machine. It waited for node-0 to hear of a load, with the controllers dead. But a load needn't tell
the two slowest nodes, and an earlier published root could also end the wait. It now takes the first node that has the new epoch. With node-0 paused from before the load, the old test
timed out and the new one passed. Whether the first failure had that cause is unknown. A guess that wasn't borne out: that the catalog's disks are copied at different moments. Two
runs with copies 6 s apart passed.

The test of a load that has lost its turn also failed once, and no cause was found. Each later command waits for the paused load's lock, so every lease has ended before the loads resume.

## A fifth reading

Another model read the changes up to 64cabc68. Two had lost cases, which are back: test_fallback.py's plain cursor and two controls, and test_order_of_arrival.py's stalled send. The rest were as strict or stricter.

A full run at load averages of up to 390 failed four tests. Only the first of these mends has had a second reader.

| Test | Cause | Mend |
|---|---|---|
| `AFeedWaitsForASlowBuilderThatIsTheLast` | By reading, the slow builder was given up after 200 ms, before the dead one's refusal was handled. A load then tries again | It runs with the quiet tests |
| test_lost_answers.py | `status` had no epoch to report, and the test compared that | It asks until there is one |
| The cancelled share | It failed if an earlier test had made a table with text ids | It says that the column has no ids |
| test_spent_reserve.py | [An open bug](bugs/states-pile-up-on-full-disks.md): clean-up fell behind, and the sixth table's withdrawal failed | It was moved to the quiet tests, which was no fix. See below |

## What CI refused

Two tests then failed in CI, on a commit that had passed here.

| Test | Cause | Mend |
|---|---|---|
| test_spent_reserve.py | CI kept no details. Here, the reserve grew 2 to 4 s after the loads, so a fast, idle machine filled the disks first. Moving the test to the quiet phase had made that likelier | [The system](bugs/states-pile-up-on-full-disks.md). The test is back in the busy phase |
| test_commit_without_quorum.py | [A message that left out a witness](bugs/witness-without-a-disk-not-named.md) | The system. The test also stops the controllers during its kill. Its second reader had it wait for a leader afterwards |

Other models read every later change to an existing test. All were as strict or stricter, except that forked_histories.py always gave one answer to a new question, which has since been undone.

A full run beside other work, at load averages of about 140, then failed three tests, and a fourth that shares a cluster with one of them.

| Test | Cause | Mend |
|---|---|---|
| test_swapped_disk.py | [A bug](bugs/reserve-written-on-a-swapped-disk.md) | The system |
| `test_down_stops_everything_and_up_has_everything` | Not proved. Every node, controller and gateway had logged its stop, and process ids were going round in seconds, so probably one had been used again | It knows a process by its id and its start |
| test_slow_copies.py | Not proved, and not seen again in 22 runs. The log has rounds of copies that ended at once, as they would if the traced node had been found slow, and others stood in. The test then waits in vain for some to stay short | It accepts that none is short, if `status` calls that node slow |

Their second reader found the test of `down` as strict. It made the node slow first, and saw the count go straight to 0, so the old test of slow copies was wrong. The new one then passes without a stalled copy.
It also noticed that an expected failure in test_removals_told.py came ahead of two checks, which now run first.
