# `infer` merged the codes `2.1` and `2.10`

**Found by** a model using the loader as an analyst would.

**How it showed.** `visit_number` became a numeric measure, with no comment.

**Cause.** Two spellings of one number were sought only under names that say nothing, only with one more zero, and only within a
piece.

**Fix.** They are sought by value, across pieces and files, under every name but an amount's or a quantity's.

**Cost.** `infer` hashes each distinct number. Between pieces it compares the first 20,000 fractions of a column.

**Test.** `test_infer_never_merges_codes`, in tests/cluster/test_files_as_written.py.
