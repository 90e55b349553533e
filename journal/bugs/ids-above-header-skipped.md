# `withdraw --file` skipped ids above a header line

**Found by** a model testing with public files.

**How it showed.** The list `101`, `102`, `participant_id`, `103` withdrew only 103, with exit 0 and no note.

**Cause.** The check for data above a header was off for files of one column, and `withdraw` printed no notes.

**Fix.** The same `TitleJudge` as for [loads](rows-above-header-skipped.md). `withdraw` prints the reader's notes, and refuses a
row with other fields but no id, and two columns of ids.

**Cost.** None.

**Test.** `test_no_listed_id_is_skipped_or_changed`, in tests/cluster/test_files_as_written.py.
