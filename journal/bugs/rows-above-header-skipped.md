# `load` dropped rows above a fuller header as a title

**Found by** a model using the loader as an analyst would.

**How it showed.** Two exports joined by `cat`, the second with one more column, loaded 3 of 43 rows with exit 0.

**Cause.** A line above the header was refused only if it had as many filled fields as the header, so one NULL made it a title.

**Fix.** `TitleJudge` in csv_header.cc asks whether the line could be a row or another header: it has something like an id under
the entity, two of the table's names, or values that would load. Only the rest are titles.

**Cost.** A title that would also load as a row needs `--header`.

**Test.** `test_rows_above_the_header_are_no_title`, in tests/cluster/test_files_as_written.py.
