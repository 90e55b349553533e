# `recover` chose wrongly among the stored states

**Found by** a model testing the operator's tools. The first two came with the fix that lets `recover` pass over a version whose files are lost, and are in no release.

| How it showed | Cause | Fix |
|---|---|---|
| One small table had lost a file. `recover --accept-loss` went back to epoch 0, and emptied every table | Any earlier state that lacked no file was preferred, and one with no facts never does | It doesn't go back if that gives up a batch of a table that has all its files, or empties one that has runs left |
| After one failed run, it said "nothing to recover" for good | The failed run's own state ranked first, and passed for a sign that the cluster had gone on | A state that has leapt past the latest version is no candidate |
| From a snapshot over 512 versions old, it took the state of a `drop` that never committed | No root reaches back so far, and the higher number won | Unless a root lists it, a state that removes facts gives way to its parent, if that is still stored |

In the third case nothing says whether the removal committed. If it did, the snapshot was taken before the clean-up that followed, and is now treated as one from just before it. `recover` already says to repeat any removal that the epoch lacks.
Loads that tie in so old a snapshot were told apart by chance, and a killed one displaced one that had been acknowledged. The later now wins, since a writer that loses to an earlier one tries again.
That can still be wrong in a snapshot from the moment between those two tries. The plan names the last batch that it keeps.

**A killed load displaced a later command** that changed no facts, such as `release create`, as a model testing that fix found. The load's state has the higher epoch, and that ranked first.
Now every command takes a stamp just before it stores its state. Among rivals, a command's goes before the controller's or a trial's, and then the latest stamp wins.

| Also considered | Why not |
|---|---|
| The change's tag | It says when a command began, so a long load would lose to anything that was killed meanwhile |
| The stamps that there were | A change of rights had none, and lost to the killed load as before |
| Let only the last writer to start its commit win | Parallel writers could then stop each other for ever |
| A node keeps its own root when it leaps over 512 versions | That would be exact, but it changes the witness's record and its reply |

**Open.** A command that stores its state during the winner's commit, and never stores another, still has the later stamp. The snapshot must be from before its clean-up, and the two states then look just as they would if the other had won.
The order is also a guess if the two hosts' clocks differ by more than the time between them, or if both are behind the last stamp. `test_recover_tells_a_load_from_rivals_that_came_during_its_commit` is expected to fail.
The tests delete the witnesses' records in place of 512 versions.

**Cost.** In the open case, a load used to win by its epoch over a killed command that changed no facts, and now loses, as a model testing the fix showed. The fix stays, since the old bug needed only a kill, and this needs a race as well.
Any command from a host whose clock is ahead now moves the stamps ahead, as its loads and removals did.

**Tests.** In tests/cluster/test_nodes_from_a_snapshot.py: `test_recover_gives_up_no_table_that_has_all_its_files`, `test_recover_tells_a_load_from_rivals_that_no_root_lists`, `test_recover_tells_a_command_from_rivals_that_no_root_lists`, and the second cases of `test_recover_passes_over_a_state_that_a_controller_stored_again` and `test_recover_takes_no_loser_whose_rival_came_after_the_snapshot`.
