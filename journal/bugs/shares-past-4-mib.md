# Sharing over 4 MiB stopped every change of rights

**Found by** a model testing rights, and by one that checked the code against etcd's sources.

**How it showed.** Within the manual's 8 MiB, a `share` was committed and then failed. From then on `revoke`, `user remove`, `backup` and `unshare` said that the catalog was unreachable.

**Cause.** Every edit began by listing all the records in one request, and etcd's JSON gateway answers with at most 4 MiB.

**Fix.** They are [in the state](revoke-lost-with-the-catalog.md). The catalog's spare copy has no rows, and is written and read in parts of 1 MiB. The upgrade reads the old records two at a time, so it also frees a cluster that is stuck.

**Test.** `test_shared_tables.py`: `test_everything_works_with_all_the_room_for_shares_taken`.
