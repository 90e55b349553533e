# `infer` took a text column's `1,2` as proof of a decimal comma

**Found by** a model using the loader as an analyst would.

**How it showed.** `gravity` of 1.005 became an integer, which `load` then refused.

**Cause.** With no schema every column's values counted as proof, and the rehearsal's error was dropped.

**Fix.** A column with no declared type speaks for others only if all its values are numbers, or dates. The rehearsal's error is
printed as a comment.

**Cost.** None.

**Test.** `test_text_proves_nothing_about_other_columns`, in tests/cluster/test_files_as_written.py.
