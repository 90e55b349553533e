# Among commas, two quotes swallowed one row

**Found by** a model using the loader as an analyst would.

**How it showed.** Ditto marks in neighbouring rows made one row of two, with exit 0.

**Cause.** The check for a quoted value that holds rows needed three lines among commas, to spare prose.

**Fix.** Two lines are enough, as the manual said. The check now covers files of one column too.

**Cost.** Two lines of prose whose commas happen to complete rows need `--quotes`.

**Test.** `test_two_quotes_never_swallow_one_row`, in tests/cluster/test_files_as_written.py.
