# Excel's `sep=,` line was refused as data

**Found by** a model trying to break the loader's fixes.

**How it showed.** In a narrow file with a text entity, which 0.3.0 had loaded.

**Cause.** The new judge of titles saw that the line would load as a row.

**Fix.** That line is always a title.

**Cost.** None.

**Test.** `test_a_line_that_names_the_delimiter_is_skipped`, in tests/cluster/test_files_as_written.py.
