# `withdraw --file` missed a quoted id that followed a space

**Found by** a model trying to break the loader's fixes.

**How it showed.** It exited 0 and left the participant, whom 0.3.0 had erased.

**Cause.** The fix for padded ids dropped the spaces, but kept the quotes.

**Fix.** Both go, as in a padded CSV file.

**Cost.** None.

**Test.** `test_stray_spaces_in_a_list_are_dropped`, in tests/cluster/test_files_as_written.py.
