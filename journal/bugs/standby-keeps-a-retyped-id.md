# A restore said that it withdrew a retyped id, and kept the facts

**Found by** a model testing the operator's tools.

**How it showed.** A standby made a table again with text ids, withdrew "1", and restored a backup whose ids are integers. With `--doubtful-withdrawals apply` it said "withdrew 1 id", but participant 1 was in every answer.

**Cause.** What a table that the backups never had would take is worked out on a copy of the removals. The keys were taken from that copy, but not the note that they are hashes of text ids.

**Fix.** The note is taken too.

A model testing that fix found the same in a second restore, of a backup with a participant that the first had lacked. The hash then came from the table's own record. So any record of a table with the other type of id now sets the note.

**Cost.** After a table was retyped, a restore that withdraws anybody reads the ids of its runs.

**Test.** `test_another_clusters_withdrawal_of_a_text_id_reaches_the_integer`, in tests/cluster/test_restore_namesakes.py.
