# A date that means NULL matched no instant

**Found by** a model testing input files.

**How it showed.** `9999-12-31T00:00:00Z` loaded as a real time, though the column listed 9999-12-31, and with no note.

**Cause.** Codes and suspected sentinels were parsed as the column's type, and dropped when that failed for lack of a zone.

**Fix.** A code is read as it is written, whatever the column, and matches an instant's own clock, UTC or the column's zone. Any time of a suspected day is noted.

A date still doesn't match its 23:59:59, since databases keep real times of day on 1900-01-01.

**Cost.** None.

**Test.** `test_a_code_for_null_matches_itself_and_changes_nothing_else`, in `tests/cluster/test_one_reading.py`. Also `test_a_time_that_may_be_a_placeholder_is_noted`.
