# `withdraw --file` refused a folder

**Found by** a model testing input files.

**How it showed.** A list as Spark writes it was "a directory" on a disk, and didn't exist in S3. A list with an unrelated nested column was refused too.

**Cause.** The command opened its arguments without listing them.

**Fix.** It lists them as a load does, with the same checks. Nested columns that the table lacks are passed over.

**Cost.** None.

**Test.** `test_a_list_may_be_a_folder_and_have_nested_columns`, in `tests/cluster/test_misread_removals.py`.
