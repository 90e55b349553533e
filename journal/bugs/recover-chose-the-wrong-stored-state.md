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

**Open in 0.4.1,** found by a model testing that fix. In so old a snapshot, a killed load's state has a higher epoch than that of a later command which changed no facts, such as `release create`, and so still wins.

Giving every command a stamp, and ranking by that before the epoch, mended it. But a model testing that killed a `group add` during a load's commit, and the acknowledged load was lost.
The two cases leave the same states, in the same order, so no ranking is right in both. The epoch goes first again, since facts matter more, and the stamp settles ties.
The plan now names every rival that it can't rule out, and says how to find which one succeeded. At first it left out a rival that removed facts, as a model testing it found. That also covers a load that is killed during another's commit, and still wins by its stamp.

| Also considered | Why not |
|---|---|
| The change's tag | It says when a command began, so a long load would lose to anything that was killed meanwhile |
| Let only the last writer to start its commit win | Parallel writers could then stop each other for ever |
| A node keeps its own root when it leaps over 512 versions | That would be exact, but it changes the witness's record and its reply |

**Fix.** The ranking is gone. [`recover` lists the rivals](../recover-chooses-nothing.md), and the operator names one.

**Tests.** In tests/cluster/test_nodes_from_a_snapshot.py: `test_recover_does_not_choose_between_a_command_and_a_killed_rival`, which deletes the witnesses' records in place of 512 versions, `test_recover_gives_up_no_table_that_has_all_its_files`, and the second cases of `test_recover_passes_over_a_state_that_a_controller_stored_again` and `test_recover_takes_no_loser_whose_rival_came_after_the_snapshot`.
