# Files were refused for what their schema declares

**Found by** a model testing input files.

**How it showed.** A listed 9999 was out of range as `9999.0`, a listed empty string was refused in Parquet, and a folder `day=01-02-2026` asked for the order that its column declares.

**Cause.** Codes were compared only as values of the column, and folders never saw formats.

**Fix.** Codes are also compared as plain numbers and as words. Folders get their column's format and codes. A folder's `1.250` is refused under the format `comma`, since programs name folders with a point.

**Cost.** None.

**Test.** `test_a_code_for_null_matches_itself_and_changes_nothing_else`, in `tests/cluster/test_one_reading.py`. Also `test_a_folder_is_read_as_its_column_is_declared`.
