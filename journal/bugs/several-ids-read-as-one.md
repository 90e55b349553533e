# `withdraw 101,102,103` erased participant 101102103

**Found by** a model testing the operator's tools.

**How it showed.** The three stayed and another was erased, with exit 0. The text id `[P1]` erased `P1`, and a list joined from
files with byte-order marks missed ids.

**Cause.** Ids went through the loader's reading of grouped numbers. CLI11 takes any word in square brackets for a list.

**Fix.** An integer id with separators is refused as an argument and in a list of one column. Every bracketed word of a command
line is escaped for CLI11, which also mends `--null [NULL]`. A listed id loses a byte-order mark.

**Cost.** None.

**Test.** `test_several_ids_are_never_read_as_one`, in tests/cluster/test_files_as_written.py.
