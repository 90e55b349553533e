# A joined file's byte-order mark became part of an id

**Found by** a model testing SQL and the clients.

**How it showed.** After `cat header.csv part-*.csv` of files in UTF-8 with a mark, each part's first id began with U+FEFF, with no word. It printed as the true id, but was another
participant, whom a withdrawal missed. If it was quoted, it kept its quotes too.

**Cause.** The mark was dropped only at the file's start, and from lists of ids.

**Fix.** It is dropped from the start of any row, and the field is then read as usual. If it hid a quote whose value the parser has cut, the batch is refused.

**Cost.** A first column's value keeps a leading U+FEFF only inside quotes. Ids that were loaded with a mark stay so: retract their batch and load it again.

**Test.** `test_a_joined_files_mark_is_no_text` and `test_a_mark_that_hid_a_quote_is_refused` in tests/cluster/test_files_as_written.py.
