# A shared view vanished when its table was dropped and made again beside a reader

**Found by** a model testing rights.

**How it showed.** On the reader's gateway the view failed, and was gone once her transaction ended. `status` said healthy.

**Cause.** The view counted as shown by its label, though it still read the table that had been set aside. The later `DROP ... CASCADE` took it, and nothing looked again.

**Fix.** A view that reads anything set aside is made again. While that fails, it is closed, reported and retried.

**Test.** `test_a_shared_view_follows_its_table_to_a_namesake_beside_a_reader` in `tests/cluster/test_held_shares.py`.
