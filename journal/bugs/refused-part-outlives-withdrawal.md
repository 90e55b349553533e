# An id that only a refused part had was never purged

**Found by** a model following earlier models' leads.

**How it showed.** After the part was corrected and the participant withdrew, `purged` was true while three nodes had her id.

**Cause.** The writer stores every label that it numbered, and a withdrawal that removed no row skipped the dictionary.

**Fix.** A withdrawal that finds a text id in the dictionary purges it of every unused label, whether or not rows go. Until then
the refused part's labels stay stored, unseen by any statement.

**Cost.** Such a withdrawal reads the runs' lists of members.

**Test.** `test_an_id_that_only_a_refused_part_had_is_purged`, in tests/cluster/test_files_as_written.py.
