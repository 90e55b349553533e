# The explorer left three things unsaid

**Found by** a model testing the explorer in a browser.

**How it showed.** A range from 100 to 30 gave nobody, with no message. A level's download lacked its missing share. A session ended at the sign-in, with no reason.

**Cause.** None had been written.

**Fix.** The range is refused, the download ends with its levels' coverage, and the sign-in says why sessions end.

**Cost.** None.

**Test.** `test_a_reversed_range_is_refused` and `test_a_levels_download_has_its_missing_share`, in tests/explorer/test_exact_figures.py. `test_a_session_that_has_ended_says_why`, in tests/explorer/test_rights.py.
