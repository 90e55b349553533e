# After a split, extracts left out whole participants

**Found by** three models, testing answers, the core and histories.

**How it showed.** After `node add`, `export` wrote 900,000 of 1,200,000 rows and exited 0.

**Cause.** A node knew an open shard by its files alone. A slice whose rows all went to one child gave it the same files, so the child kept
its parent's id, and the piece that should have read it skipped it.

**Fix.** Open shards, and borrowed slices, are known by their key and their files. For each piece, the nodes also add up a hash of the ids
of the slices that they read. The gateway compares that with the layout, so another such mistake is an error.

**Cost.** One more field in a reply.

**Test.** `test_an_extract_has_every_row_after_sparse_slices_are_split` in `tests/cluster/test_one_layout.py`.
