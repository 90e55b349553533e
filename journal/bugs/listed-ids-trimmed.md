# `withdraw --file` trimmed text ids that `load` kept with spaces

**Found by** a model following earlier models' leads.

**How it showed.** A bare list with `P3 ` erased the other participant `P3`, and `P1      ` was missed.

**Cause.** Bare lists had a reader of their own, which trimmed every line and left doubled quotes.

**Fix.** That reader is gone: a bare list is a CSV file with a supplied header, and `withdraw` takes the loader's options. Reading
as written alone would miss `P1` for a typed `P1 `, so `SettlePadding` asks the tables: spaces are dropped if no stored id has
any, and an unknown id that differs from a stored one only in spaces is refused.

**Cost.** A withdrawal of text ids reads each table's dictionary once more.

**Test.** `test_listed_ids_keep_the_spaces_and_quotes_that_were_loaded`, in tests/cluster/test_files_as_written.py.
