# A quoted value after a space kept its doubled quotes

**Found by** a model using the loader as an analyst would.

**How it showed.** `1, "5"" needle"` gave the label `5"" needle`.

**Cause.** Padded fields had their own way to strip quotes.

**Fix.** Both ways call one `Unquote`.

**Cost.** None.

**Test.** `test_quotes_after_a_space_are_undoubled`, in tests/cluster/test_files_as_written.py.
