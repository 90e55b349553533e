# A cohort lost people after a batch was retracted and purged

**Found by** `test_each_answer_of_250_clients_is_exactly_one_epochs`, once. No release had it.

**How it showed.** A cohort that was asked for often counted 138 to 150 people, and not 153, from the purge of a retracted batch until the next load.

**Cause.** Participant sets serve any version of a slice that has the same runs, and a run whose rows are all marked is left out of that comparison. But its participants still counted towards the slice's numbers.
So two versions shared sets and differed in how many numbers they had, and the last word of a cohort's bitmap was then cut to the wrong length.

**Fix.** Only the runs that still have facts decide how many numbers a slice has.

**Cost.** None.

**Test.** `test_participant_sets_outlast_a_batch_that_leaves_as_whole_runs` in `tests/cluster/test_marks.py`. The random histories of `cells_test.cc` never kept a wholly marked run.
