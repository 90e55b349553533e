# A final Ctrl-Z joined the last label

**Found by** a model testing SQL and the clients.

**How it showed.** DOS programs and Windows' `copy` end a file with Ctrl-Z. It became part of the last label, or of the last id in a list to withdraw. After a line break, it refused the file as a short row.

**Cause.** Nothing knew the mark.

**Fix.** It is dropped from the very end of the decoded text. Elsewhere it stays, since converters write it for a character that they lack.

**Cost.** None.

**Test.** `test_a_final_ctrl_z_is_no_text` in tests/cluster/test_files_as_written.py.
