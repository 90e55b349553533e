# Quotes in a skipped column hid rows

**Found by** a model testing the readers, by reading.

**How it showed.** A file that never quotes had a ditto mark, `"`, in two rows of a skipped column. The rows from the first up to the second were read as one, and the load exited with 0.

**Cause.** A value whose lines would each complete a row was refused only when it was converted. That of a skipped column never is, nor that of a withdrawn participant's row.

**Fix.** A piece of CSV refuses such a value in any column, as it is opened.

One ragged row between the quotes still hid them all, in loaded columns too: six rows loaded as two. [One line that looks like a row](../comments-and-quotes.md) is now enough.

**Cost.** Such a file needs `--quotes` or `--no-quotes`, as it did if the column was loaded.

**Test.** `test_quotes_in_a_skipped_column_hide_no_rows`, in tests/cluster/test_one_reading.py, and `test_a_ragged_row_between_stray_quotes_hides_none`, in test_comments_and_quotes.py.
