# A file's own column won in silence over a partition folder that disagreed

**Found by** a model testing SQL and the clients.

**How it showed.** Rows of 2025 in `year=2026/` loaded as 2025, with no word. Programs that go by the folder count them in 2026.

**Cause.** A folder was looked at only for columns that the file lacked.

**Fix.** Each row is compared with the innermost such folder by value, and one that differs refuses the batch. A folder whose text is no value of the column, such as `day=05` for a date, says nothing of it. Blank and withdrawn rows don't count.

**Cost.** A folder that only happens to be named like a column, such as `date=` for the day of an export, must be renamed.

**Test.** `test_a_file_that_disagrees_with_its_folder_is_refused` and `test_a_file_may_repeat_its_folders_value` in tests/cluster/test_files_as_written.py.
